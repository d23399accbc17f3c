package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.compile.Compiler;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;

/** The shop on two leaves of a spine, beside a tenant that takes what room it gets. */
abstract class TwoLeaves extends Shop {
  static final SwitchId FAR = new SwitchId("far");
  static final SwitchId SPINE = new SwitchId("spine");

  private int filled;

  static Fabric.Builder fabricBuilder(int capacity) {
    var fabric = new Fabric.Builder();
    List.of(Bench.LEAF, FAR, SPINE).forEach(id -> fabric.add(id, capacity, false));
    return fabric
        .link(new Port(Bench.LEAF, 1_000), new Port(SPINE, 1), false)
        .link(new Port(FAR, 1_000), new Port(SPINE, 2), false);
  }

  void start(int capacity, Retention.Builder retention) {
    bench = new Bench(fabricBuilder(capacity).build(), RetentionTest.settingsWith(retention));
  }

  /** Addresses are far apart, so that each takes entries of its own. */
  static String machine(int number, SwitchId on) {
    return machine(number)
        .replace("leaf", on.value())
        .replace("10.0.1.", "10.0.%d.".formatted(16 + 2 * number));
  }

  static Rule dropping(int priority, String source) {
    Match match = Match.of(List.of(Condition.of(MatchField.IP_SRC, Prefix.parse(source))));
    return new Rule(priority, match, Action.DROP);
  }

  Call.Builder putting(SwitchId on, Rule rule) {
    return call(new Change.Builder().put(on, rule).build(false));
  }

  Call.Builder deleting(SwitchId on, Rule rule) {
    return call(new Change.Builder().delete(on, rule).build(false));
  }

  Call.Builder deletion() {
    return rollbackTo(0).setProvenance(Provenance.newBuilder().setRollbackTo(0).setDeletes(true));
  }

  /** The other tenant adds rules there until it is refused. */
  void fill(SwitchId on) {
    for (int step = 64; step > 0; ) {
      var rules = new Change.Builder();
      for (int number = filled; number < filled + step; number++) {
        rules.put(on, dropping(5, "11.0.%d.%d".formatted(number / 256, number % 256)));
      }
      if (send(call(rules.build(false)).setTenant("bank").setTimeoutMs(300)).hasCommitted()) {
        filled += step;
      } else {
        step /= 4;
      }
    }
  }

  void makeRoom() {
    commit(call(new Change.Builder().build(true)).setTenant("bank").setWait(Stage.COMMITTED));
  }

  void awaitRollback(long windowMs) {
    int before = bench.rollbacks.size();
    for (long waitedMs = 0; bench.rollbacks.size() == before; waitedMs += 100) {
      assertThat(waitedMs).as("%s", bench.alarms).isLessThan(windowMs + 30_000);
      bench.run(100);
    }
  }

  /** Whether the edge of that machine drops what it sends before any rule of the file is asked. */
  boolean isBlocked(int number, SwitchId on) {
    Prefix address = Prefix.parse("10.0.%d.%d".formatted(16 + 2 * number, number));
    return shop().committed().sliceOn(on).rules().stream()
        .filter(Compiler::isBlock)
        .anyMatch(rule -> rule.match().ipSrc().contains(address));
  }
}
