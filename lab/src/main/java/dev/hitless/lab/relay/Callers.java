package dev.hitless.lab.relay;

import dev.hitless.lab.process.Pid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds which local process made a TCP connection. All controllers dial a peer at the one address
 * that the ledger holds for it, so its relay can tell them apart only by asking the kernel.
 */
public final class Callers {
  private static final int LOCAL_ADDRESS = 1;
  private static final int REMOTE_ADDRESS = 2;
  private static final int INODE = 9;

  private Callers() {}

  /** The name of the candidate whose socket goes from {@code fromPort} to {@code toPort}. */
  public static Optional<String> among(Map<String, Pid> candidates, int fromPort, int toPort) {
    Set<String> sockets =
        Stream.of("/proc/net/tcp", "/proc/net/tcp6")
            .flatMap(table -> sockets(Path.of(table), hex(fromPort), hex(toPort)).stream())
            .collect(Collectors.toSet());
    return candidates.entrySet().stream()
        .filter(candidate -> holdsAny(candidate.getValue(), sockets))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private static Set<String> sockets(Path table, String from, String to) {
    try (Stream<String> lines = Files.lines(table)) {
      return lines
          .filter(line -> line.contains(from))
          .map(line -> line.strip().split(" +", -1))
          .filter(row -> row[LOCAL_ADDRESS].endsWith(from) && row[REMOTE_ADDRESS].endsWith(to))
          .map(row -> "socket:[" + row[INODE] + "]")
          .collect(Collectors.toSet());
    } catch (IOException noSuchFamily) {
      return Set.of();
    }
  }

  private static boolean holdsAny(Pid pid, Set<String> sockets) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid.number() + "/fd"))) {
      return descriptors.anyMatch(descriptor -> sockets.contains(targetOf(descriptor)));
    } catch (IOException | UncheckedIOException gone) {
      return false;
    }
  }

  private static String targetOf(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException closed) {
      return "";
    }
  }

  private static String hex(int port) {
    return String.format(Locale.ROOT, ":%04X", port);
  }
}
