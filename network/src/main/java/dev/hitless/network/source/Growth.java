package dev.hitless.network.source;

/**
 * What a request adds to its tenant, from the least to the most. Limits stop a tenant from growing,
 * and must not stop it from taking access away. So the less a request adds, the further it may go
 * beyond them. See journal/decisions/taking-access-away.md.
 */
public enum Growth {
  /** It only removes, or brings back what the tenant has had. */
  NONE(200),

  /** It may add rules that deny, too. */
  DENIALS(150),

  /** It may change or move machines that the tenant has, too. */
  MOVES(125),

  ANY(100);

  private final int percent;

  Growth(int percent) {
    this.percent = percent;
  }

  /** What becomes of that limit for such a request. */
  public long stretch(long limit) {
    return limit > Long.MAX_VALUE / percent ? Long.MAX_VALUE : limit * percent / 100;
  }

  /**
   * Whether it leaves each machine that stays where it is, and gives none more access by a rule.
   */
  public boolean onlyTakesAway() {
    return this == NONE || this == DENIALS;
  }

  public Growth and(Growth other) {
    return compareTo(other) < 0 ? other : this;
  }
}
