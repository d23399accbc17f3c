package dev.hitless.network.source;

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

  /** No change may have more rules and attachments than this leaves. */
  public static final long PER_ENTRY = STEPS / Change.MAX_ENTRIES;

  private static final ScopedValue<Allowance> ALLOWANCE = ScopedValue.newInstance();

  private static final class Allowance {
    long left;

    Allowance(long steps) {
      left = steps;
    }
  }

  private final Allowance shared = ALLOWANCE.orElse(new Allowance(Long.MAX_VALUE));
  private final SourceLocation start;
  private long left = STEPS;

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

  public void spend(long steps) {
    foresee(steps);
    left -= steps;
    shared.left -= steps;
    if (shared.left < 0) {
      throw new CancellationException();
    }
  }

  long spent() {
    return STEPS - left;
  }

  /** Refuses now what would be refused after that work. */
  public void foresee(long steps) {
    if (left < steps) {
      throw start.error(
          "this network is too large to compile. Let fewer switches reach so many endpoints, or split it into several tenants");
    }
  }
}
