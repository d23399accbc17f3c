package dev.hitless.controller.core.compile;

import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.source.Network;
import dev.hitless.policy.Fabric;
import dev.hitless.protocol.Feature;
import java.util.function.UnaryOperator;

/** Makes networks compile to the rules of one format level. */
record RuleForm(int level) implements UnaryOperator<Network> {
  /**
   * For a change that must do without new entries. Rules from before the raise then keep their
   * form, and their tenant stays outdated.
   */
  RuleForm orThatOf(TenantState tenant, Fabric fabric) {
    return Feature.GATEWAYS_OWN_ERRORS.isOnAt(level)
            && CompiledPolicies.lackGatewaysChecks(tenant, fabric)
        ? new RuleForm(Feature.GATEWAYS_OWN_ERRORS.since() - 1)
        : this;
  }

  @Override
  public Network apply(Network network) {
    if (!Feature.ONLY_KNOWN_OPENERS.isOnAt(level)) {
      return network.belowLevel10();
    } else if (!Feature.EXACT_CONNECTIONS.isOnAt(level)) {
      return network.belowLevel11();
    }
    return Feature.GATEWAYS_OWN_ERRORS.isOnAt(level) ? network : network.belowLevel14();
  }
}
