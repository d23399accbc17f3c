package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.ForgedErrors;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a tenant has beside its file and its blocks. A machine can be removed all the same, since
 * that takes access away, as long as those changes mean afterwards what they meant before.
 */
public final class OtherChanges {
  private final TenantState tenant;
  private final Change changes;
  private final Policy without;

  private OtherChanges(TenantState tenant, Change changes) {
    this.tenant = tenant;
    this.changes = changes;
    without = tenant.policy().after(changes.inverse(), tenant.policy().version());
  }

  /** Empty if it is known to have none. */
  public static Optional<OtherChanges> of(TenantState tenant, Fabric fabric) {
    return CompiledPolicies.differOnlyInBlocks(tenant)
        ? Optional.empty()
        : Optional.of(
            new OtherChanges(
                tenant, Blocks.of(tenant.policy()).editsSince(compiled(tenant, fabric))));
  }

  private static Policy compiled(TenantState tenant, Fabric fabric) {
    if (!tenant.compiled().version().equals(Version.NONE)) {
      return tenant.compiled();
    }
    Policy policy = tenant.policy();
    Network network = NetworkReader.readStored("the last file", tenant.file());
    Change whole =
        Compiler.compile(
            ForgedErrors.areIn(policy) ? network : network.belowLevel14(),
            fabric,
            policy,
            PathLimits.lenient(Set.of(), policy));
    return Policy.NONE.after(
        Policy.NONE.differenceMadeBy(
            fabric.labels().applyTo(EndedLeases.allOf(policy).addTo(whole))),
        policy.version());
  }

  /** The tenant as it would be without them. */
  public TenantState without() {
    return new TenantState(without, tenant.file(), without, tenant.awaitsConfirmation());
  }

  /**
   * The edits by which {@link #without} becomes that policy. They leave these changes in place.
   *
   * @throws OverwriteException if its new rules might get around one of them
   */
  public Change editsTo(Change policy, Fabric fabric) {
    Change edits = without.differenceMadeBy(fabric.labels().applyTo(policy));
    changes
        .edits()
        .forEach(
            (on, own) -> {
              if (edits.edits().get(on) instanceof Edit edit && mayGetAround(on, edit.put(), own)) {
                throw new OverwriteException(
                    "the tenant has changes on %s that came from no network file, and this removal rewrites rules there that they may depend on"
                        .formatted(on));
              }
            });
    return edits;
  }

  /** Machines are grouped and their prefixes joined anew by each file. */
  private boolean mayGetAround(SwitchId on, Slice put, Edit own) {
    Set<Integer> priorities =
        without.sliceOn(on).rules().stream().map(Rule::priority).collect(Collectors.toSet());
    return put.ruleCount() > 0
        && (own.delete().ruleCount() > 0
            || !put.rules().stream().map(Rule::priority).allMatch(priorities::contains)
            || own.put().rules().stream()
                .map(Rule::match)
                .anyMatch(
                    match ->
                        match.names(MatchField.SRC_GROUP) || match.names(MatchField.DST_GROUP)));
  }
}
