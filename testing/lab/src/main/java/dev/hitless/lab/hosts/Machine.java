package dev.hitless.lab.hosts;

import dev.hitless.lab.LabException;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A Linux machine that runs {@code machine.py}. It ends with its input, and so with this program.
 */
public final class Machine implements AutoCloseable {
  private static final String TRIAL =
      "hash python3 ethtool && test -e /proc/net/if_inet6 && busybox udhcpc --help && ip link add name one type veth peer name other";

  private final LabFile lab;
  private final Process program;

  /** It keeps a file in that folder. */
  public Machine(LabFile lab, String mac, Path folder) throws IOException {
    this.lab = lab;
    try (InputStream source =
        Objects.requireNonNull(Machine.class.getResourceAsStream("machine.py"))) {
      String text = new String(source.readAllBytes(), StandardCharsets.UTF_8);
      program =
          new ProcessBuilder("unshare", "--net", "python3", "-c", text, mac, folder.toString())
              .redirectError(Redirect.INHERIT)
              .start();
    }
  }

  static boolean canBeMade() {
    return succeeds(TRIAL);
  }

  static boolean hasDhcpv6Client() {
    return succeeds("hash dhclient");
  }

  private static boolean succeeds(String command) {
    try {
      return new ProcessBuilder(
                  "unshare", "--net", "sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; " + command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException noSuchProgram) {
      return false;
    }
  }

  /** It uses the first such port until it is told to "move". */
  public void plugInto(String switchId, int port) throws IOException {
    String frames =
        lab.switches().stream()
            .filter(each -> each.id().equals(switchId))
            .findAny()
            .orElseThrow()
            .frames();
    Path socket = ((Endpoint.Unix) Endpoint.parse(frames)).path();
    if (Dataplane.named(lab.dataplane()).isTransparent()) {
      tell("plug", socket.toString(), switchId + " " + port);
    } else {
      tell("plug", PrivateOvs.port(socket, port).path().toString(), "");
    }
  }

  public String tell(String... order) throws IOException {
    program.outputWriter().append(String.join("\t", order)).append('\n').flush();
    String answer = program.inputReader().readLine();
    if (answer == null) {
      throw new LabException("a host failed at: " + String.join(" ", order));
    }
    return answer;
  }

  @Override
  public void close() {
    program.destroyForcibly().onExit().join();
  }
}
