package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.links.UnusableLinks;
import dev.hitless.policy.Change;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All compiles share one table of the links that their paths must go around. */
class UnusableLinksTest extends TwoSpines {
  private static final TenantId SHOP = new TenantId("shop");
  private static final String FILE =
      """
      tenant: shop
      paths: {explicit: true}
      endpoints:
        web: {switch: west, port: 7, vlan: 70, address: 10.0.1.5}
      rules:
        - allow: {from: any, to: any, protocol: tcp, ports: 443}
      """;
  private static final String ADD_DB =
      "{endpoints: {db: {switch: east, port: 7, vlan: 70, address: 10.0.2.7}}}";

  private int requests;

  private Call.Builder request() {
    return Bench.commitOf(SHOP, "shop-" + ++requests, Change.NOTHING, Stage.IN_FORCE);
  }

  private CallId send(Call.Builder call) {
    return bench.call(bench.controllers.firstKey(), call);
  }

  private CallId apply(String file) {
    return send(
        request()
            .setCompile(Compile.getDefaultInstance())
            .setProvenance(Provenance.newBuilder().setSource(file)));
  }

  private CallId addDb() {
    return send(request().setCompile(Compile.newBuilder().setEdit(ADD_DB).setOnlyEndpoints(true)));
  }

  private UnusableLinks table() {
    return bench.controllers.firstEntry().getValue().links().unusable();
  }

  private boolean crosses(SwitchId id) {
    return bench.ledger().tenantOrUnborn(SHOP).committed().sliceOn(id).ruleCount() > 0;
  }

  @Test
  void itIsMadeAgainOnlyWhenALinkChanges() {
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_CORE));
    UnusableLinks before = table();
    assertThat(before.avoided()).containsExactly(new Port(CORE, 1));

    assertCommitted(bench.await(apply(FILE)));
    assertCommitted(bench.await(addDb()));
    say(WEST, Cabling.newBuilder().addNoCarrier(TO_CORE));
    assertThat(table()).isSameAs(before);

    say(WEST, Cabling.newBuilder());
    assertThat(table().avoided()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {TO_CORE, TO_SPINE})
  void anEditAvoidsALinkThatFailedWhileItWaited(int dead) {
    bench.holdsJobs = true;
    CallId file = apply(FILE);
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    CallId edit = addDb();
    bench.run(10);
    say(WEST, Cabling.newBuilder().addNoCarrier(dead));
    releaseJobs();

    assertCommitted(bench.await(file));
    assertCommitted(bench.await(edit));
    assertThat(crosses(CORE)).isEqualTo(dead != TO_CORE);
  }

  @ParameterizedTest
  @ValueSource(ints = {TO_CORE, TO_SPINE})
  void soDoesARollbackThatKeepsAMachine(int dead) {
    assertCommitted(bench.await(apply(FILE)));
    assertCommitted(bench.await(apply(FILE.replace("443", "80"))));
    say(WEST, Cabling.newBuilder().addNoCarrier(dead == TO_CORE ? TO_SPINE : TO_CORE));
    assertCommitted(bench.await(addDb()));
    say(WEST, Cabling.newBuilder().addNoCarrier(dead));

    assertCommitted(bench.await(send(request().setRollbackTo(1))));
    assertThat(crosses(CORE)).isEqualTo(dead != TO_CORE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"core", "spine"})
  void aDraftIsMadeAgainIfASwitchOnItsPathsIsIsolatedMeanwhile(String name) {
    assertCommitted(bench.await(apply(FILE)));
    bench.holdsJobs = true;
    CallId edit = addDb();
    bench.runUntil(() -> !bench.heldJobs.isEmpty());
    var record = AdminRecord.newBuilder();
    record
        .getIsolateBuilder()
        .addStepsBuilder()
        .setSwitch(name)
        .setCause(Isolation.Cause.OPERATOR)
        .setStage(Isolation.Stage.LEAVING);
    assertThat(bench.await(bench.administer(record)).hasDone()).isTrue();
    releaseJobs();

    assertCommitted(bench.await(edit));
    assertThat(crosses(new SwitchId(name))).isFalse();
  }

  private void releaseJobs() {
    bench.holdsJobs = false;
    while (!bench.heldJobs.isEmpty()) {
      bench.heldJobs.remove().run();
    }
  }
}
