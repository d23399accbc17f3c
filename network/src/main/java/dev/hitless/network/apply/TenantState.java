package dev.hitless.network.apply;

import dev.hitless.policy.Policy;

/**
 * A tenant at its latest version.
 *
 * @param file the last network file in its history; empty if there is none
 * @param compiled the policy of the last version that was committed with that file
 * @param lastApplied what a copy is compared with: that file, or the one before a deletion
 */
public record TenantState(
    Policy policy, String file, Policy compiled, boolean awaitsConfirmation, String lastApplied) {
  public static final TenantState NEW = new TenantState(Policy.NONE, "", Policy.NONE, false);

  public TenantState(Policy policy, String file, Policy compiled, boolean awaitsConfirmation) {
    this(policy, file, compiled, awaitsConfirmation, file);
  }
}
