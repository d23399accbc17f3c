package dev.hitless.cli.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.Ipv6Matches;
import dev.hitless.agent.core.pipeline.MacLearningFlows;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.pipeline.RouteEntries;
import dev.hitless.agent.core.pipeline.SliceFlows;
import dev.hitless.agent.core.pipeline.TrackerFixtures;
import dev.hitless.agent.core.pipeline.TrackerFlows;
import dev.hitless.checker.model.Json;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Validity;
import dev.hitless.checker.model.Walk;
import dev.hitless.checker.model.Walker;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction.CommitCopy.Turning;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.softswitch.pipeline.Verdict;
import dev.hitless.softswitch.table.Connections;
import dev.hitless.softswitch.table.FlowTables;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that can say what a policy does with a packet. Each reads the policy in its own form. */
final class Judges {
  static final int EDGE_PORTS = 3;
  static final Fabric FABRIC = fabric();

  private static final TenantNumber TENANT = new TenantNumber(7);
  private static final int ZONE = 9;
  private static final Ipv6Fixtures IPV6 = Ipv6Fixtures.ADVERTISING;

  /** They give up on a loop at different points. */
  private static final int HOPS_COMPARED = 6;

  /** The priorities of the rules that a packet met, and where it was delivered. */
  record Way(List<Integer> priorities, Optional<Exit> exit) {}

  record Exit(Port port, int vlan) {}

  private final Policy policy;
  private final Walker checker;
  private final Map<SwitchId, FlowTables> builtIn = new HashMap<>();
  private final Optional<TracedOvs> ovs;

  /** The switches also hold the other policy, as a later version that no packet must notice. */
  Judges(Change stamped, Change other, Optional<TracedOvs> ovs) throws IOException {
    this.ovs = ovs;
    Items items = PolicyWriter.difference(Validation.check(FABRIC, Policy.NONE, stamped)).getPut();
    policy =
        Policy.NONE.after(
            Validation.check(
                FABRIC, Policy.NONE, PolicyReader.read(items, Items.getDefaultInstance(), true)),
            new Version(1));
    var model = new dev.hitless.checker.model.Policy();
    var change = Json.change(JsonFormat.printer().print(CommitRequest.newBuilder().setPut(items)));
    var fabric = Json.fabric(JsonFormat.printer().print(FabricSpecs.write(FABRIC)));
    Map<String, Integer> space = model.apply(change);
    assertThat(new Validity(fabric, model).flawIn(change)).isEmpty();
    checker = new Walker(fabric, model);
    List<Policy> live =
        List.of(policy, policy.after(Validation.check(FABRIC, policy, other), new Version(2)));
    for (Fabric.Switch each : FABRIC.switches()) {
      assertThat(policy.sliceOn(each.id()).asFlows().ruleCount())
          .as("table space")
          .isEqualTo(space.getOrDefault(each.id().value(), 0));
      load(each, LiveSlice.of(each.id(), live, policy));
    }
  }

  private static Fabric fabric() {
    var spine = new SwitchId("spine");
    var fabric = new Fabric.Builder().add(spine, 100_000, false);
    for (String name : Draw.LEAVES) {
      var leaf = new SwitchId(name);
      fabric
          .add(leaf, 100_000, false)
          .link(new Port(leaf, 49), new Port(spine, 49 + Draw.LEAVES.indexOf(name)), false);
    }
    return fabric.build().labelled(SwitchLabels.NONE);
  }

  static SortedSet<Integer> portsOf(Fabric.Switch on) {
    var ports = new TreeSet<>(on.links().keySet());
    IntStream.rangeClosed(1, EDGE_PORTS).forEach(ports::add);
    return ports;
  }

  /** By the link to the target if there is one, and else by a leaf's only link. */
  private static RouteTable routesOf(Fabric.Switch on) {
    var runs = new ArrayList<RouteTable.Run>();
    for (SwitchId target : FABRIC.labels().names()) {
      int label = FABRIC.labels().of(target);
      int port =
          on.links().entrySet().stream()
              .filter(link -> link.getValue().peer().switchId().equals(target))
              .mapToInt(Map.Entry::getKey)
              .findAny()
              .orElse(49);
      runs.add(
          new RouteTable.Run(label, label, target.equals(on.id()) ? List.of() : List.of(port)));
    }
    return RouteTable.of(FABRIC.labels().of(on.id()), runs);
  }

  private void load(Fabric.Switch on, LiveSlice slice) {
    var flows =
        new ArrayList<>(
            IPV6.addTo(
                BaseFlows.withSctp(
                    BaseFlows.of(new TreeSet<>(on.links().keySet()), portsOf(on), true))));
    flows.addAll(
        IPV6.withTwins(
            RouteEntries.of(routesOf(on), new TreeSet<>(on.links().keySet()), Set.of(), Set.of())));
    boolean tracks = slice.generations().stream().anyMatch(Slice::tracksConnections);
    flows.addAll(IPV6.withTwins(TrackerFixtures.current(false, Turning.AT_ONCE, true)));
    flows.add(MacLearningFlows.ENDING_COPIES);
    flows.addAll(
        SliceFlows.of(
            TENANT,
            PlacedSlice.ABSENT
                .next(slice, new DigestKey(1, 2))
                .inZone(tracks ? ZONE : TrackerFlows.NO_ZONE)
                .inForm(EntryForm.CURRENT)));
    var tables = new FlowTables(on.capacity());
    tables.setFragmentMode(PipelineLayout.FRAGMENT_MODE);
    tables.apply(flows.stream().<FlowMod>map(FlowMod::add).toList());
    builtIn.put(on.id(), tables);
    ovs.ifPresent(real -> real.load(on.id(), flows));
  }

  /** Fails unless all agree. */
  Way wayOf(Sending sending) throws IOException {
    PacketPath traced =
        PacketPath.of(FABRIC, policy, sending.entry(), sending.vlan(), sending.packet());
    Way way = wayOf(traced, traced.stops().size());
    Way checked = byTheChecker(sending);
    if (traced.ending() == PacketPath.Ending.LOOP) {
      assertThat(checked.priorities()).startsWith(way.priorities().toArray(Integer[]::new));
    } else {
      assertThat(checked).as("the checker, beside trace").isEqualTo(way);
    }
    assertThat(bySwitches(sending))
        .as("the built-in switch, beside trace")
        .isEqualTo(wayOf(traced, HOPS_COMPARED));
    return way;
  }

  private static Way wayOf(PacketPath traced, int hops) {
    PacketPath.Stop last = traced.stops().getLast();
    return new Way(
        traced.stops().stream()
            .limit(hops)
            .flatMap(stop -> Stream.concat(stop.earlier().stream(), stop.rule().stream()))
            .map(Rule::priority)
            .toList(),
        last.rule()
            .filter(
                _ ->
                    traced.ending() == PacketPath.Ending.DELIVERED && traced.stops().size() <= hops)
            .map(rule -> (Action.Output) rule.action())
            .map(to -> new Exit(new Port(last.in().switchId(), to.port()), tagOf(to.vlan()))));
  }

  private Way byTheChecker(Sending sending) {
    Packet packet = sending.packet();
    boolean lacksPorts = packet.part() == Packet.Part.SHORT_FIRST_FRAGMENT;
    int srcPort = lacksPorts ? 0 : packet.srcPort();
    int dstPort = lacksPorts ? 0 : packet.dstPort();
    // The lab sends no first fragment whose ports read as zeros, so the checker doesn't know them.
    if (Match.hasPorts(packet.ipProto())
        && srcPort + dstPort == 0
        && (lacksPorts || packet.part() == Packet.Part.FIRST_FRAGMENT)) {
      return new Way(List.of(), Optional.empty());
    }
    Walk walk =
        checker.walk(
            new dev.hitless.checker.model.Attachment(
                sending.entry().switchId().value(),
                sending.entry().number(),
                tagOf(sending.vlan())),
            new dev.hitless.checker.model.Packet(
                    0,
                    0,
                    packet.ipProto(),
                    srcPort,
                    dstPort,
                    packet.part() == Packet.Part.LATER_FRAGMENT,
                    packet.syn())
                .between(
                    Prefix.parse(packet.ipSrc().toString()),
                    Prefix.parse(packet.ipDst().toString())),
            1,
            packet.state() == Packet.State.REPLY);
    return new Way(
        walk.steps().stream().map(step -> step.getFirst().priority()).toList(),
        Optional.ofNullable(walk.exit())
            .map(at -> new Exit(new Port(new SwitchId(at.switchId()), at.port()), at.vlan())));
  }

  private Way bySwitches(Sending sending) throws IOException {
    Packet packet = sending.packet();
    byte[] frame = frameOf(packet, tagOf(sending.vlan()));
    rememberOnlyTheRequestOf(sending);
    var priorities = new ArrayList<Integer>();
    Port in = sending.entry();
    for (int hop = 0; hop < HOPS_COMPARED; ) {
      Verdict verdict =
          Pipeline.process(Objects.requireNonNull(builtIn.get(in.switchId())), in.number(), frame);
      if (ovs.isPresent()) {
        ovs.get().assertAgreesWith(verdict, in, frame, packet.state() == Packet.State.REPLY);
      }
      priorities.addAll(prioritiesIn(verdict));
      if (verdict.departures().isEmpty()) {
        break;
      }
      Verdict.Departure left = verdict.departures().getFirst();
      frame = left.frame();
      if (!(FABRIC.require(in.switchId()).links().get(left.port())
          instanceof Fabric.LinkEnd link)) {
        int vlan = (int) Headers.of(frame).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
        return new Way(
            priorities, Optional.of(new Exit(new Port(in.switchId(), left.port()), vlan)));
      }
      in = link.peer();
      // Trace leaves out a switch that only carries the packet on.
      hop += prioritiesIn(verdict).isEmpty() ? 0 : 1;
    }
    return new Way(priorities, Optional.empty());
  }

  private void rememberOnlyTheRequestOf(Sending sending) {
    Packet reply = sending.packet();
    Connections connections =
        Objects.requireNonNull(builtIn.get(sending.entry().switchId())).connections();
    connections.flush(ZONE);
    if (reply.state() == Packet.State.REPLY) {
      int portOrEcho = !reply.isIcmp() ? reply.dstPort() : reply.ipSrc().isIpv6() ? 128 : 8;
      connections.commit(
          ZONE,
          frameOf(
              new Packet(
                  reply.ipDst(),
                  reply.ipSrc(),
                  reply.ipProto(),
                  portOrEcho,
                  reply.srcPort(),
                  0,
                  Packet.Part.WHOLE),
              0));
    }
  }

  private static byte[] frameOf(Packet packet, int tag) {
    var probe =
        new Probe(
            0,
            0,
            tag,
            (int) (packet.ipSrc().high() >> 32),
            (int) (packet.ipDst().high() >> 32),
            packet.ipProto(),
            packet.srcPort(),
            packet.dstPort(),
            packet.syn());
    if (packet.ipSrc().isIpv6()) {
      probe =
          probe.inIpv6(
              Ipv6Matches.addressOf(packet.ipSrc()), Ipv6Matches.addressOf(packet.ipDst()));
    }
    return probe.toFrame(Probe.Part.valueOf(packet.part().name()));
  }

  /** Frames and the checker have 0 for no tag. */
  private static int tagOf(int vlan) {
    return vlan == Attachment.UNTAGGED ? 0 : vlan;
  }

  static List<Integer> prioritiesIn(Verdict verdict) {
    return verdict.hits().stream()
        .filter(flow -> flow.table() == PipelineLayout.RULES)
        .map(Flow::priority)
        .toList();
  }
}
