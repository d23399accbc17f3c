package dev.hitless.agent.server.device;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The network namespace of another process, in which Linux has other settings. */
record NetworkNamespace(Path file) {
  private static final int READ_ONLY = 0;
  private static final int CLONE_NEWNET = 0x40000000;

  /** Empty if it is the agent's own, or if the agent sees no such program under that number. */
  static Optional<NetworkNamespace> ofOther(String pid, String program) {
    Path process = Path.of("/proc", pid);
    Path file = process.resolve("ns/net");
    try {
      return Files.readString(process.resolve("comm")).strip().equals(program)
              && !Files.isSameFile(file, Path.of("/proc/self/ns/net"))
          ? Optional.of(new NetworkNamespace(file))
          : Optional.empty();
    } catch (IOException hidden) {
      return Optional.empty();
    }
  }

  /** Whether the agent was let in. The work gets a thread that ends there. */
  boolean run(Runnable work) {
    return CompletableFuture.supplyAsync(
            () -> {
              boolean isInside = enter();
              if (isInside) {
                work.run();
              }
              return isInside;
            },
            Thread.ofPlatform()::start)
        .join();
  }

  private boolean enter() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      int handle = (int) ofLibc("open", ADDRESS, JAVA_INT).invokeExact(name, READ_ONLY);
      int outcome = (int) ofLibc("setns", JAVA_INT, JAVA_INT).invokeExact(handle, CLONE_NEWNET);
      var _ = (int) ofLibc("close", JAVA_INT).invokeExact(handle);
      return outcome == 0;
    } catch (Throwable unsupported) {
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle ofLibc(String function, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
