package dev.hitless.network.source;

import com.google.common.base.Suppliers;
import dev.hitless.policy.Change;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/**
 * Bounds the time and the memory that one file may take, since controllers compile what anybody
 * sends. A step is roughly ten nanoseconds.
 */
public final class Effort {
  /** For whatever is kept in memory, such as a member of a set. */
  public static final int PER_ITEM = 500;

  private static final long STEPS = 1_000_000_000;

  /** What making a rule or an attachment takes. */
  public static final long PER_ENTRY = STEPS / Change.MAX_ENTRIES;

  /** A text can grow to this by its aliases and by edits, and still be read. */
  static final int MOST_CHARACTERS = 3 * NetworkReader.LONGEST_FILE;

  private static final ScopedValue<Allowance> ALLOWANCE = ScopedValue.newInstance();
  private static final ScopedValue<Supplier<Growth>> GROWTH = ScopedValue.newInstance();

  private static final class Allowance {
    long left;

    Allowance(long steps) {
      left = steps;
    }
  }

  private final Allowance shared = ALLOWANCE.orElse(new Allowance(Long.MAX_VALUE));
  private final Supplier<Growth> growth = growthInScope();
  private final SourceLocation start;
  private long steps;
  private long entries;
  private long characters;

  public Effort(SourceLocation start) {
    this.start = start;
  }

  /** The result, or nothing as soon as all files of that work together take more steps. */
  public static <T> Optional<T> within(long steps, Supplier<T> work) {
    var allowance = new Allowance(steps);
    // The work may take the exception for a flaw of its file, and go on.
    try {
      T result = ScopedValue.where(ALLOWANCE, allowance).call(work::get);
      return Optional.of(result).filter(_ -> allowance.left >= 0);
    } catch (CancellationException _) {
      return Optional.empty();
    }
  }

  /**
   * Each file of that work has the limits of a request that adds so little to its tenant.
   *
   * @param growth asked at most once, and only when a usual limit is passed
   */
  public static <T> T allowing(Supplier<Growth> growth, Supplier<T> work) {
    return ScopedValue.where(GROWTH, Suppliers.memoize(growth::get)).call(work::get);
  }

  /** For work on files that have been accepted, which no limit on growth may stop. */
  public static <T> T onStoredFiles(Supplier<T> work) {
    return allowing(() -> Growth.NONE, work);
  }

  /** That of the request which this thread works on. */
  public static Growth growth() {
    return growthInScope().get();
  }

  private static Supplier<Growth> growthInScope() {
    return GROWTH.orElse(() -> Growth.ANY);
  }

  /** Whether a file could take that much here. */
  public static boolean allows(long steps, long entries) {
    return fit(growthInScope(), steps, entries);
  }

  private static boolean fit(Supplier<Growth> growth, long steps, long entries) {
    return (steps <= STEPS || steps <= growth.get().stretch(STEPS))
        && (entries <= Change.MAX_ENTRIES || entries <= growth.get().stretch(Change.MAX_ENTRIES));
  }

  public void spend(long more) {
    foresee(more, 0);
    steps += more;
    share(more);
  }

  /** Entries have a limit of their own, so that all other work leaves a tenant its million. */
  public void makeEntry() {
    foresee(0, 1);
    entries++;
    share(PER_ENTRY);
  }

  /** For text that is written out, which aliases can make far longer than what was read. */
  void write(int more) {
    characters += more;
    if (characters > MOST_CHARACTERS) {
      throw start.error(
          "with its aliases written out, this text has more than %,d characters", MOST_CHARACTERS);
    }
    spend((long) YamlValue.STEPS_PER_CHARACTER * more);
  }

  private void share(long more) {
    shared.left -= more;
    if (shared.left < 0) {
      throw new CancellationException();
    }
  }

  long spent() {
    return steps;
  }

  /** Refuses now what would be refused after that work. */
  public void foresee(long moreSteps) {
    foresee(moreSteps, 0);
  }

  /** The same for work that makes entries too. */
  public void foresee(long moreSteps, long moreEntries) {
    if (!fit(growth, steps + moreSteps, entries + moreEntries)) {
      throw start.error(
          "this network is too large to compile. Let fewer switches reach so many endpoints, or split it into several tenants");
    }
  }
}
