package dev.hitless.protocol;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * How long Linux lets a thread run at a stretch while others wait for its processor. From Linux
 * 6.12, a thread that asks for a short slice gets no more processor time, but gets it sooner after
 * it wakes. A commit passes through dozens of threads, and each would otherwise wait for up to 3 ms
 * behind a compiler, a collector or a virtual machine. See journal/decisions/short-time-slices.md.
 */
public final class TimeSlice {
  static final Duration SHORT = Duration.ofNanos(300_000);

  /** The numbers of {@code sched_setattr}. That of {@code sched_getattr} is the next. */
  private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long SLICE_OFFSET = 24;
  private static final int ORDINARY_POLICY = 0;
  private static final long THIS_THREAD = 0;

  private TimeSlice() {}

  /**
   * For this thread and all that it goes on to start, which leaves out the JVM's own. It keeps the
   * niceness, and any other policy that an operator has chosen. Where it can't be had, nothing
   * changes.
   */
  @SuppressWarnings("restricted")
  public static void shorten() {
    Long set = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
    if (set == null || !System.getProperty("os.name").equals("Linux")) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      long failed =
          (long) syscall.invokeExact(set + 1, THIS_THREAD, attributes, ATTRIBUTES_BYTES, 0L);
      if (failed == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == ORDINARY_POLICY) {
        attributes.set(JAVA_LONG, SLICE_OFFSET, SHORT.toNanos());
        var _ = (long) syscall.invokeExact((long) set, THIS_THREAD, attributes, 0L, 0L);
      }
    } catch (Throwable _) {
      // It is only slower without.
    }
  }
}
