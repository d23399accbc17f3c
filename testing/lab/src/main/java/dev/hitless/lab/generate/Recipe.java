package dev.hitless.lab.generate;

import dev.hitless.lab.LabException;
import java.util.EnumSet;
import java.util.Set;

/** All that a workload depends on: the same recipe gives the same files. Scale 1 is full size. */
public record Recipe(
    Scenario scenario,
    double scale,
    double tenantShare,
    long seed,
    double seconds,
    double commitsPerSecond,
    Set<CommitClass> classes) {
  private static final int MAX_SCALE = 16;

  public Recipe {
    if (!(scale > 0 && scale <= MAX_SCALE)) {
      throw new LabException("the scale must be above 0 and at most %d".formatted(MAX_SCALE));
    }
    if (!(tenantShare > 0 && tenantShare <= 1)) {
      throw new LabException("the share of tenants must be above 0 and at most 1");
    }
    if (!(seconds > 0 && commitsPerSecond >= 0) || classes.isEmpty()) {
      throw new LabException("a workload needs a length above 0, a rate of 0 or more and a class");
    }
    if ((scenario == Scenario.CLOUD || scenario == Scenario.CLOUD_JSON)
        && classes.size() < CommitClass.values().length) {
      throw new LabException("cloud has a mix of commits of its own, so leave out --classes");
    }
    classes = EnumSet.copyOf(classes);
  }

  public static Recipe of(Scenario scenario, double scale, long seed) {
    var classes = EnumSet.allOf(CommitClass.class);
    return new Recipe(
        scenario, scale, 1, seed, scenario.seconds, scenario.commitsPerSecond, classes);
  }

  public Recipe lasting(double otherSeconds) {
    return new Recipe(scenario, scale, tenantShare, seed, otherSeconds, commitsPerSecond, classes);
  }

  public Recipe atRate(double otherRate) {
    return new Recipe(scenario, scale, tenantShare, seed, seconds, otherRate, classes);
  }

  public Recipe only(Set<CommitClass> otherClasses) {
    return new Recipe(scenario, scale, tenantShare, seed, seconds, commitsPerSecond, otherClasses);
  }

  public Recipe withTenantShare(double share) {
    return new Recipe(scenario, scale, share, seed, seconds, commitsPerSecond, classes);
  }

  /** As {@link #scaled}, for what shrinks with the share of tenants too. */
  int ofTenants(int atFullSize, int atLeast) {
    return Math.max(atLeast, (int) Math.round(atFullSize * scale * tenantShare));
  }

  long lengthMs() {
    return Math.round(seconds * 1000);
  }

  int scaled(int atFullSize, int atLeast) {
    return Math.max(atLeast, (int) Math.round(atFullSize * scale));
  }
}
