package dev.hitless.simulation.ports;

import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.NeighbourDiscovery;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A tenant takes up IPv6 and gives it up, with and without addresses and tracked replies, in the
 * steps of a commit, while the agent dies. The stamped version alone must decide what passes.
 */
public final class Ipv6Trial {
  private static final int STEPS = 16;
  private static final int VLAN = 6;
  private static final TenantNumber TENANT = new TenantNumber(6);

  // These are both ports and addresses.
  private static final int CLIENT = 1;
  private static final int SERVER = 2;
  private static final int STRANGER = 3;

  private record Terms(int version, boolean hasIpv6, boolean hasAddresses, boolean allowsReplies) {}

  private final Engine engine;
  private final Dice dice;
  private final Bridge bridge = new Bridge();
  private final LoneAgent agent;
  private final List<Terms> live = new ArrayList<>(List.of(new Terms(1, false, false, false)));
  private Terms stamped = live.getFirst();

  public Ipv6Trial(Engine engine) {
    this.engine = engine;
    dice = engine.dice();
    agent = new LoneAgent(dice, bridge, () -> {}, this::onReport);
  }

  public void play() {
    bridge.ipv6 = dice.oneOf(List.of(Ipv6Fixtures.ADVERTISING, Ipv6Fixtures.SOLICITING));
    bridge.interfaces.putAll(Map.of(CLIENT, "client", SERVER, "server"));
    bridge.bindings.putAll(bridge.interfaces);
    agent.settle();
    for (int step = 1; step <= STEPS; step++) {
      if (dice.percent(20)) {
        engine.note(this, () -> "the agent ends");
        agent.kill();
      } else {
        advance();
      }
      agent.settle();
      check(step);
    }
  }

  /** Prepares, flips or collects. */
  private void advance() {
    if (live.size() == 1) {
      live.add(
          new Terms(stamped.version() + 1, dice.percent(70), dice.percent(50), dice.percent(50)));
    } else if (stamped.equals(live.getFirst())) {
      stamped = live.getLast();
    } else {
      live.removeFirst();
    }
    engine.note(this, () -> "it stamps %s of %s".formatted(stamped, live));
    write(false);
  }

  private void check(int port) {
    require(false, passes(SERVER, SERVER, CLIENT, port), "an unasked reply");
    require(stamped.hasIpv6(), passes(CLIENT, CLIENT, SERVER, port), "a request");
    require(
        stamped.hasIpv6() && stamped.allowsReplies(),
        passes(SERVER, SERVER, CLIENT, port),
        "a reply");
    require(
        stamped.hasIpv6() && !stamped.hasAddresses(),
        passes(CLIENT, STRANGER, SERVER, port),
        "another source");
    byte[] question = NeighbourDiscovery.solicitation(VLAN, 1, address(CLIENT), address(SERVER));
    Field told = bridge.ipv6 == Ipv6Fixtures.ADVERTISING ? Field.ND_TLL : Field.ND_SLL;
    boolean answered =
        bridge.forward(CLIENT, question).stream()
            .anyMatch(
                left ->
                    left.port() == CLIENT
                        && Headers.of(left.frame()).get(told) == PipelineLayout.GATEWAY_ADDRESS);
    require(stamped.hasAddresses(), answered, "a solicitation");
  }

  private void require(boolean due, boolean passed, String what) {
    (due ? Check.NO_COMMITTED_FLOW_REMOVED : Check.TENANT_ISOLATION)
        .require(
            due == passed,
            () ->
                "in IPv6, %s %s under %s"
                    .formatted(what, passed ? "passed" : "was dropped", stamped));
  }

  private boolean passes(int entry, int source, int target, int port) {
    Probe probe =
        new Probe(0, 0, VLAN, 0, 0, Match.UDP, port, port).inIpv6(address(source), address(target));
    return !bridge.exits(entry, probe.toFrame()).isEmpty();
  }

  private static Ipv6Address address(int host) {
    return new Ipv6Address(1, host);
  }

  private void onReport(Report report) {
    if (report.hasHello()) {
      write(true);
    }
  }

  private void write(boolean isRepair) {
    List<LiveSlice.Row> rows =
        live.stream()
            .map(terms -> new LiveSlice.Row(new Version(terms.version()), sliceOf(terms)))
            .toList();
    agent.write(
        TENANT, new LiveSlice(rows, true, Stamp.firstOf(new Version(stamped.version()))), isRepair);
  }

  private static Slice sliceOf(Terms terms) {
    var entries = new ArrayList<Entry>();
    for (int host : List.of(CLIENT, SERVER)) {
      Addressing own = Addressing.of(new Prefix(IpVersion.V6, 1, host, 128));
      entries.add(new Attachment(host, VLAN, host, terms.hasAddresses() ? own : Addressing.NONE));
    }
    entries.add(delivering(terms, Condition.of(MatchField.IN_PORT, CLIENT), SERVER));
    if (terms.allowsReplies()) {
      entries.add(delivering(terms, Condition.of(MatchField.REPLY, 1), CLIENT));
    }
    return Slice.of(entries);
  }

  private static Rule delivering(Terms terms, Condition condition, int port) {
    Match match = Match.of(List.of(condition)).in(terms.hasIpv6() ? IpVersion.V6 : IpVersion.V4);
    return new Rule(port, match, new Action.Output(port, VLAN, Action.Output.KEEP_DSCP));
  }

  @Override
  public String toString() {
    return "ipv6";
  }
}
