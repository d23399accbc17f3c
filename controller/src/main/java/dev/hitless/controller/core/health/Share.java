package dev.hitless.controller.core.health;

/** How many shards a controller should own beside the others, fewest first. */
public enum Share {
  FEW(1),
  HALF(3),
  WHOLE(6);

  private final int weight;

  Share(int weight) {
    this.weight = weight;
  }

  /** Shards are dealt out in proportion to this. */
  public int weight() {
    return weight;
  }

  Share smaller() {
    return this == WHOLE ? HALF : FEW;
  }

  Share larger() {
    return this == FEW ? HALF : WHOLE;
  }
}
