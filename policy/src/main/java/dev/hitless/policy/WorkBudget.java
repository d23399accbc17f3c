package dev.hitless.policy;

/**
 * Bounds the work on one change. It counts steps and not time, so that a change is judged alike on
 * every machine. A step is about what it takes to compare two rules.
 */
public final class WorkBudget {
  /** The work was given up, and says nothing of the change. */
  public static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExhaustedException() {
      super(null, null, false, false);
    }
  }

  private final long steps;
  private long spent;

  public WorkBudget(long steps) {
    this.steps = steps;
  }

  public static WorkBudget unlimited() {
    return new WorkBudget(Long.MAX_VALUE);
  }

  /** Call it before the work that it pays for. What is too dear takes nothing. */
  public void spend(long cost) {
    if (!trySpend(cost)) {
      throw new ExhaustedException();
    }
  }

  public boolean trySpend(long cost) {
    boolean enough = cost <= steps - spent;
    spent += enough ? cost : 0;
    return enough;
  }

  long left() {
    return steps - spent;
  }

  long spent() {
    return spent;
  }
}
