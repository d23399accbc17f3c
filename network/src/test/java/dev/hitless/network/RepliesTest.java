package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code replies: true} means, and what became of it in earlier releases. */
class RepliesTest {
  private static final String OF_0_2_0 =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.1.1, mac: "02:00:00:00:00:01"}
        db: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.0.0/16, mac: "02:00:00:00:00:01"}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432, replies: true}
      - allow: {from: db, to: web, protocol: tcp, ports: 80, replies: false}
      paths: {}
      """;

  private final Policy stateless =
      Policy.NONE.after(
          Compiler.compile(
              NetworkReader.read("net.yaml", OF_0_2_0).withoutTracking(), Clos.WHOLE, Policy.NONE),
          new Version(1));

  private static TenantState stored(String file, Policy policy) {
    return new TenantState(policy, file, policy, false);
  }

  @Test
  void trueMeansTrackedInAFileOfAnyForm() {
    assertThat(
            Clos.compile(OF_0_2_0, Clos.WHOLE).sliceOn(new SwitchId("leaf-9")).tracksConnections())
        .isTrue();
  }

  @Test
  void whatAnEarlierReleaseCompiledIsOutdatedAndStillComesFromItsFile() {
    assertThat(CompiledPolicies.areOutdated(stored(OF_0_2_0, stateless), Clos.WHOLE)).isTrue();
    for (TenantState tenant : List.of(stored(OF_0_2_0, stateless), TenantState.NEW)) {
      assertThat(CompiledPolicies.comeFrom(OF_0_2_0, stateless, tenant, Clos.WHOLE, Set.of()))
          .isTrue();
    }
  }

  @Test
  void soIsWhatLetsTheErrorsOfAnyConnectionPass() {
    Network earlier = NetworkReader.read("net.yaml", OF_0_2_0).belowLevel10();
    Policy policy =
        Policy.NONE.after(Compiler.compile(earlier, Clos.WHOLE, Policy.NONE), new Version(1));

    assertThat(CompiledPolicies.areOutdated(stored(OF_0_2_0, policy), Clos.WHOLE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, stateless", "true, false", "'from: web,', 'from: none-*,'"})
  void whatThisOneCompilesIsNot(String earlier, String later) {
    String file = OF_0_2_0.replace(earlier, later);

    assertThat(
            CompiledPolicies.areOutdated(stored(file, Clos.compile(file, Clos.WHOLE)), Clos.WHOLE))
        .isFalse();
  }

  @Test
  void rulesComeFromTheirFileHoweverTheyTellWhoOpenedButNotWithAnotherDrop() {
    Policy compiled = Clos.compile(OF_0_2_0, Clos.WHOLE);
    Match atTheEnd = Match.of(List.of(Condition.of(MatchField.STAGE, 47)));
    var turn = new Action.NextStage(48, Action.NextStage.KEEP, Action.NextStage.KEEP);

    for (Action action : List.of(turn, Action.DROP)) {
      var more =
          new Change.Builder().put(new SwitchId("leaf-0"), new Rule(1_500, atTheEnd, action));
      Policy policy = compiled.after(more.build(false), new Version(2));
      assertThat(CompiledPolicies.comeFrom(OF_0_2_0, policy, TenantState.NEW, Clos.WHOLE, Set.of()))
          .isEqualTo(action.equals(turn));
    }
  }
}
