package dev.hitless.controller.queue;

/**
 * An owner's memory for calls. Those that wait for a switch or for room on one may do so for an
 * hour, so they have a budget of their own, and leave the other to calls that can go ahead.
 */
public record Budgets(Shares ready, Shares blocked) {
  private static final int BLOCKED_FRACTION = 3;
  private static final int TENANT_FRACTION = 6;

  public static Budgets of(int queuedCalls) {
    int perTenant = queuedCalls / TENANT_FRACTION;
    return new Budgets(
        new Shares(queuedCalls, perTenant), new Shares(queuedCalls / BLOCKED_FRACTION, perTenant));
  }

  public boolean areUnused() {
    return ready.isUnused() && blocked.isUnused();
  }
}
