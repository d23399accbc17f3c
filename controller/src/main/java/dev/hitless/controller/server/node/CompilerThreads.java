package dev.hitless.controller.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's optimising compilers. They run for a minute after each start, and no commit waits for
 * them. Where cores are short, they would take as much as the threads that serve. See
 * journal/decisions/compilers-yield.md.
 */
final class CompilerThreads {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerThreads.class);
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final String COMPILER = "C2 Compiler";

  /** Each then weighs a ninth of another thread. Any process may lower its own threads. */
  private static final int NICER_BY = Integer.getInteger("nicer", 10);

  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  private CompilerThreads() {}

  /** Makes them nicer than the calling thread. Where that can't be done, nothing changes. */
  @SuppressWarnings("restricted")
  static void makeThemYield() {
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle get =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("getpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
      MethodHandle set =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
      int niceness = (int) get.invokeExact(PRIO_PROCESS, THIS_THREAD) + NICER_BY;
      for (int thread : compilers()) {
        var _ = (int) set.invokeExact(PRIO_PROCESS, thread, niceness);
      }
    } catch (Throwable e) {
      LOG.debug("the compilers keep their priority", e);
    }
  }

  /** By the numbers that Linux has given them. */
  static List<Integer> compilers() throws IOException {
    try (var threads = Files.list(THREADS)) {
      return threads
          .filter(CompilerThreads::isCompiler)
          .map(thread -> Integer.parseInt(THREADS.relativize(thread).toString()))
          .toList();
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(COMPILER);
    } catch (IOException _) {
      // It has just ended.
      return false;
    }
  }
}
