package dev.hitless.controller.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;

/** A trial: the property hitless.trial.nice has pairs of REGEX=NICENESS for this process's threads. */
final class ThreadPriorities {
  private ThreadPriorities() {}

  @SuppressWarnings("restricted")
  static void run() {
    String wanted = System.getProperty("hitless.trial.nice", "");
    try (var arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      MethodHandle setScheduler =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("sched_setscheduler"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
      var seen = new HashSet<Path>();
      while (!wanted.isEmpty()) {
        try (var tasks = Files.list(Path.of("/proc/self/task"))) {
          for (Path task : tasks.filter(seen::add).toList()) {
            String name = Files.readString(task.resolve("comm"));
            int id = Integer.parseInt(task.getFileName().toString());
            for (String pair : wanted.split("/")) {
              if (name.matches("(?s).*(" + pair.split("=")[0] + ").*")) {
                var _ = (int) setScheduler.invokeExact(id, 0x40000000, arena.allocate(8));
                var _ = (int) setPriority.invokeExact(0, id, Integer.parseInt(pair.split("=")[1]));
              }
            }
          }
        } catch (java.io.IOException _) {
          seen.clear();
        }
        Thread.sleep(1_000);
      }
    } catch (Throwable e) {
      e.printStackTrace();
    }
  }
}
