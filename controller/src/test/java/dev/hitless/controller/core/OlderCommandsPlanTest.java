package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command leaves the match fields that it doesn't know out of the plan that it saves. */
class OlderCommandsPlanTest {
  private static final Fabric FABRIC = new Fabric.Builder().add(Bench.LEAF, 10_000, false).build();
  private static final String FILE =
      """
      tenant: shop
      endpoints:
        web: {switch: leaf, port: 1, mac: "52:54:00:00:00:01", addresses: [10.0.1.1]}
        outside: {switch: leaf, port: 2, mac: "52:54:00:00:00:03", addresses: [0.0.0.0/0]}
      rules:
        - allow: {from: 198.51.100.0/24, to: web, protocol: tcp, ports: 443}
      """;

  private final Bench bench = new Bench(FABRIC);

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.SIXTH_RELEASE, FormatLevel.SEVENTH_RELEASE})
  void aPlanThatHasLostFieldsIsRefused(int level) {
    assertThat(applyPlanSavedAt(level).getRefused().getMessage())
        .contains("have lost the field connection");
  }

  @Test
  void aWholePlanIsCommitted() {
    assertThat(applyPlanSavedAt(FormatLevel.SUPPORTED).hasCommitted()).isTrue();
  }

  private Answer applyPlanSavedAt(int level) {
    Change compiled = Compiler.compile(NetworkReader.read("shop.yaml", FILE), FABRIC, Policy.NONE);
    Slice whole = Policy.NONE.after(compiled, Policy.NONE.version().plus(1)).sliceOn(Bench.LEAF);
    var plan = new Change.Builder();
    whole.attachments().forEach(each -> plan.put(Bench.LEAF, each));
    for (Rule rule : whole.rules()) {
      var known = rule.match().conditions().stream().filter(each -> each.field().level() <= level);
      plan.put(Bench.LEAF, new Rule(rule.priority(), Match.of(known.toList()), rule.action()));
    }
    var call =
        Bench.commitOf(new TenantId("shop"), "plan", plan.build(false), Stage.IN_FORCE)
            .setBaseVersion(0)
            .setProvenance(Provenance.newBuilder().setSource(FILE));
    return bench.await(bench.call(bench.controllers.keySet().iterator().next(), call));
  }
}
