package dev.hitless.simulation.workload;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.check.Journey;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RollbackWatch;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Volume;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.reference.Packet;
import dev.hitless.softswitch.pipeline.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Sends real frames through the switches' real pipelines, and holds some between two hops. */
public final class Traffic {
  private static final int MAX_HOPS = 8;

  private static final int BURST_PACKETS = 200;

  private final Cluster cluster;
  private final Referee referee;
  private final Engine engine;
  private final Dice dice;
  private int sent;

  public Traffic(Cluster cluster, Referee referee) {
    this.cluster = cluster;
    this.referee = referee;
    engine = cluster.engine();
    dice = engine.workloadDice();
  }

  public void start() {
    engine.repeat(
        () -> (cluster.isStormy() ? 8 : 80) * MILLISECOND, referee::hasOneHistory, this::send);
  }

  public void burst() {
    for (int packet = 0; packet < BURST_PACKETS; packet++) {
      send();
    }
  }

  /** Enters where a recent version has an attachment, which may have changed hands since. */
  private void send() {
    if (!referee.hasOneHistory()) {
      return;
    }
    TenantHistory tenant = dice.oneOf(referee.histories());
    List<Item> places =
        tenant.at(Math.max(0, tenant.latest() - dice.oneOf(0, 0, 1, 3))).attachments();
    if (places.isEmpty()) {
      return;
    }
    Item entry = dice.oneOf(places);
    var place = (Attachment) entry.entry();
    int source = addressOf(entry).orElse(Amendments.address(100));
    int target =
        addressOf(entry).isPresent()
            ? addressOf(dice.oneOf(places)).orElseThrow()
            : Amendments.address(dice.between(0, Amendments.HOSTS - 1));
    int port = dice.oneOf(80, Amendments.SERVICE_PORT);
    Probe.Part part =
        dice.oneOf(List.of(Probe.Part.WHOLE, Probe.Part.FIRST_FRAGMENT, Probe.Part.LATER_FRAGMENT));
    boolean icmp = ++sent % 8 == 0 && part != Probe.Part.FIRST_FRAGMENT;
    // Files are tracked, and a frame must meet the same whatever has been sent before it.
    boolean syn = sent % 2 == 1 || addressOf(entry).isPresent();
    Probe probe =
        icmp
            ? new Probe(
                0, -1, place.vlan(), source, target, Match.ICMP, Packet.ICMP_TYPE, port & 0xff)
            : new Probe(0, -1, place.vlan(), source, target, Match.TCP, Packet.SRC_PORT, port, syn);
    boolean later = part == Probe.Part.LATER_FRAGMENT;
    var packet =
        new Packet(place.port(), source, target, probe.ipProto(), probe.dstPort(), 0, later, syn);
    byte[] frame = probe.toFrame(part);
    if (part == Probe.Part.FIRST_FRAGMENT) {
      byte[] cutShort = probe.toFrame(Probe.Part.SHORT_FIRST_FRAGMENT);
      Check.ONE_VERSION_PER_PACKET.require(
          cluster.site(entry.on()).forward(place.port(), cutShort).departures().isEmpty(),
          () -> "a first fragment without its ports got in at " + entry);
    }
    byte[] ofProtocolZero = new Probe(0, -1, place.vlan(), source, target, 0, 0, 0).toFrame(part);
    Check.ONE_VERSION_PER_PACKET.require(
        cluster.site(entry.on()).forward(place.port(), ofProtocolZero).departures().isEmpty(),
        () -> "a packet of IP protocol 0 got in at " + entry);
    engine.coverage().add(Volume.PACKETS_SENT, 1);
    Optional<Journey> journey = referee.enter(entry.on(), place);
    if (journey.isPresent()) {
      hop(journey.get(), entry.on(), packet, frame, 1);
    } else {
      Check.TENANT_ISOLATION.require(
          cluster.site(entry.on()).forward(place.port(), frame).departures().isEmpty(),
          () -> "a packet got in at " + entry + ", which admits nobody");
    }
  }

  /** Only a network file's attachments have one. */
  private static Optional<Integer> addressOf(Item attachment) {
    return ((Attachment) attachment.entry())
        .addressing().addresses().stream().findFirst().map(Prefix::address);
  }

  /**
   * For a ledger that has gone back, where no one history says what a packet should meet. Packets
   * from every attachment must still meet only their own tenant's flows, and reach only its hosts.
   */
  public void requireIsolation() {
    for (TenantHistory tenant : referee.histories()) {
      for (Item entry : tenant.at(tenant.latest()).attachments()) {
        var place = (Attachment) entry.entry();
        for (int host = 0; host < Amendments.HOSTS; host++) {
          follow(entry.on(), place.port(), frameTo(host, place.vlan()), new ArrayList<>(), 1);
        }
      }
    }
  }

  private void follow(SwitchId on, int inPort, byte[] frame, List<Flow> met, int hops) {
    Verdict verdict = cluster.site(on).forward(inPort, frame);
    met.addAll(verdict.hits());
    for (Verdict.Departure left : verdict.departures()) {
      Fabric.LinkEnd link = cluster.scenario().cabling().require(on).links().get(left.port());
      if (link == null) {
        int vlan = (int) Headers.of(left.frame()).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
        met.addAll(
            RollbackWatch.admitting(cluster.site(on).forward(left.port(), frameTo(0, vlan))));
      } else if (hops < MAX_HOPS) {
        follow(link.peer().switchId(), link.peer().number(), left.frame(), met, hops + 1);
      }
    }
    RollbackWatch.requireOneTenant(met);
  }

  private static byte[] frameTo(int host, int vlan) {
    int source = Amendments.address(100);
    int target = Amendments.address(host);
    return new Probe(0, -1, vlan, source, target, Match.TCP, Packet.SRC_PORT, 80)
        .toFrame(Probe.Part.WHOLE);
  }

  private void hop(Journey journey, SwitchId on, Packet packet, byte[] frame, int hops) {
    hop(journey, new Port(on, packet.inPort()), packet, frame, hops);
  }

  private void hop(Journey journey, Port in, Packet packet, byte[] frame, int hops) {
    SwitchId on = in.switchId();
    if (!referee.hasOneHistory()) {
      return;
    }
    Verdict verdict = cluster.site(on).forward(in.number(), frame);
    cluster.site(on).cache().put(in.number(), frame, verdict);
    if (!journey.judge(on, packet, verdict) || hops == MAX_HOPS) {
      return;
    }
    Verdict.Departure left = verdict.departures().getFirst();
    Fabric.LinkEnd link =
        Objects.requireNonNull(cluster.scenario().cabling().require(on).links().get(left.port()));
    int dscp = (int) Headers.of(left.frame()).get(Field.IP_DSCP);
    Optional<SwitchId> target = journey.targetFrom(on, packet);
    if (target.isPresent()) {
      carry(
          journey,
          link.peer(),
          target.get(),
          packet.arrivingAt(Packet.NO_PORT, dscp),
          left.frame(),
          hops + 1);
      return;
    }
    Packet next = packet.arrivingAt(link.peer().number(), dscp);
    long heldMicros =
        dice.percent(30) ? dice.spread(MILLISECOND, 10 * SECOND) : dice.between(10, 500);
    if (heldMicros > (1 + cluster.scenario().coreSettings().graceMs()) * MILLISECOND) {
      engine.reach(RarePath.PACKET_HELD_PAST_THE_GRACE_PERIOD);
    }
    engine.after(
        heldMicros, () -> hop(journey, link.peer().switchId(), next, left.frame(), hops + 1));
  }

  private void carry(
      Journey journey, Port in, SwitchId target, Packet packet, byte[] frame, int hops) {
    engine.after(
        dice.percent(15) ? dice.spread(MILLISECOND, 10 * SECOND) : dice.between(10, 500),
        () -> {
          SwitchId on = in.switchId();
          if (on.equals(target)) {
            hop(journey, in, packet, frame, hops);
          } else if (hops < MAX_HOPS && referee.hasOneHistory()) {
            Verdict verdict = cluster.site(on).forward(in.number(), frame);
            journey.judgeInTransit(on, verdict);
            for (Verdict.Departure left : verdict.departures()) {
              Fabric.LinkEnd link =
                  cluster.scenario().cabling().require(on).links().get(left.port());
              carry(
                  journey,
                  Objects.requireNonNull(link).peer(),
                  target,
                  packet,
                  left.frame(),
                  hops + 1);
            }
          }
        });
  }
}
