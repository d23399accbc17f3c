package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.stream.IntStream;

/** Acme's packets go from one end of a row of switches to the other. */
final class Row {
  /** Of the first switch. The others have room for 100 rules. */
  static final int ROOM = 32_000;

  private static final int BACK = 48;
  private static final int ON = 49;

  final List<SwitchId> switches;
  final Bench bench;
  private int requests;

  Row(int links) {
    switches = IntStream.rangeClosed(0, links).mapToObj(i -> new SwitchId("s" + i)).toList();
    var fabric = new Fabric.Builder();
    switches.forEach(id -> fabric.add(id, id.equals(switches.getFirst()) ? ROOM : 100, false));
    var host = new Attachment(1, 10, Attachment.NO_MAC);
    var policy = new Change.Builder().put(switches.getFirst(), host).put(switches.getLast(), host);
    var onwards = new Action.Output(ON, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
    for (int link = 0; link < links; link++) {
      fabric.link(new Port(switches.get(link), ON), new Port(switches.get(link + 1), BACK), false);
      policy.put(switches.get(link), new Rule(1, to(0), onwards));
    }
    bench = new Bench(fabric.build());
    for (int link = 0; link < links; link++) {
      bench.agent(switches.get(link)).linkDelaysMs.put(ON, 0L);
      bench.agent(switches.get(link + 1)).linkDelaysMs.put(BACK, 0L);
    }
    switches.forEach(bench::disconnect);
    switches.forEach(bench::connect);
    bench.run(100);
    assertThat(bench.await(submit(policy, Stage.COLLECTED, 5_000)).hasCommitted()).isTrue();
    bench.demandCollection();
    bench.run(1_000);
  }

  static Match to(int address) {
    int any = Match.ANY;
    return new Match(any, Prefix.ANY, new Prefix(address, 32), any, any, any, any);
  }

  CallId submit(Change.Builder change, Stage wait, int timeoutMs) {
    return bench.call(
        bench.controllers.firstKey(),
        Bench.commitOf(ThreeSwitches.ACME, "r" + ++requests, change.build(false), wait)
            .setTimeoutMs(timeoutMs));
  }

  /** It changes only the last switch. */
  void commit() {
    var change = new Change.Builder().put(switches.getLast(), ThreeSwitches.rule(2 + requests));
    assertThat(bench.await(submit(change, Stage.IN_FORCE, 5_000)).hasCommitted()).isTrue();
  }

  /** Each switch holds a packet for that long, and the last for 2 s, which are not quite over. */
  void pauseInTurn(int shortMs) {
    for (SwitchId id : switches.subList(1, switches.size() - 1)) {
      bench.pause(id, shortMs);
      bench.run(shortMs - 2);
    }
    bench.pause(switches.getLast(), 2_000);
    bench.run(1_990);
  }

  int liveVersions() {
    return bench.ledger().tenantOrUnborn(ThreeSwitches.ACME).live().size();
  }
}
