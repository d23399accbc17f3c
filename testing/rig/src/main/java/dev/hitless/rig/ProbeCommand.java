package dev.hitless.rig;

import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.pipeline.Ipv6Matches;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.RuleFlows;
import dev.hitless.cli.guard.GuardCommand;
import dev.hitless.cli.packet.PacketOptions;
import dev.hitless.cli.packet.PacketOptions.Sending;
import dev.hitless.cli.packet.Route;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Hop;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.TenantPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "probe",
    description = {
      "Send a real frame through a lab's switches, and show the entries that it hit.",
      "Open vSwitch shows only where it arrives. Exits with 5 if the frame is dropped or lost."
    },
    footer = "  hitless probe --lab lab shop --from web-1 --to db --port 5432")
public final class ProbeCommand extends OperatorCommand implements Callable<Integer> {

  private static final long TRACED_TABLES =
      1L << PipelineLayout.STAMPS | 1L << PipelineLayout.VERSIONS | 1L << PipelineLayout.RULES;

  @Mixin private PacketOptions options;

  @Override
  public Integer call() {
    LabFile lab =
        labFile()
            .map(LabFile::read)
            .orElseThrow(
                () -> CommandFailure.notSent("probe needs --lab. Elsewhere, use hitless trace"));
    TenantPolicy tenant = session().summary(options.tenant(), null);
    Sending sending = options.resolve(session(), tenant);
    Route route =
        Dataplane.named(lab.dataplane()).isTransparent()
            ? routeWithHops(lab, sending, tenant.getTenantNumber())
            : routeWithoutHops(lab, sending);
    return route.print(this);
  }

  private static Probe probe(Sending sending) {
    Packet packet = sending.packet();
    boolean ipv6 = packet.ipSrc().isIpv6();
    var probe =
        new Probe(
            ThreadLocalRandom.current().nextLong(),
            TRACED_TABLES,
            sending.vlan() == Attachment.UNTAGGED ? 0 : sending.vlan(),
            ipv6 ? 0 : packet.ipSrc().address(),
            ipv6 ? 0 : packet.ipDst().address(),
            packet.ipProto(),
            packet.srcPort(),
            packet.dstPort(),
            packet.syn());
    return ipv6
        ? probe.inIpv6(Ipv6Matches.addressOf(packet.ipSrc()), Ipv6Matches.addressOf(packet.ipDst()))
        : probe;
  }

  private static Probe.Part part(Sending sending) {
    return switch (sending.packet().part()) {
      case WHOLE -> Probe.Part.WHOLE;
      case FIRST_FRAGMENT -> Probe.Part.FIRST_FRAGMENT;
      case SHORT_FIRST_FRAGMENT -> Probe.Part.SHORT_FIRST_FRAGMENT;
      case LATER_FRAGMENT -> Probe.Part.LATER_FRAGMENT;
    };
  }

  private Route routeWithoutHops(LabFile lab, Sending sending) {
    Optional<Trace> arrival =
        new EdgeProbe(probe(sending), part(sending)).send(lab, sending.entry());
    String ending =
        arrival
            .map(ProbeCommand::ending)
            .orElse("Nothing arrived within " + EdgeProbe.PATIENCE_SECONDS + " s.");
    return new Route(
        options.tenant(), Route.describe(sending.packet()), List.of(), arrival.isPresent(), ending);
  }

  private Route routeWithHops(LabFile lab, Sending sending, int tenantNumber) {
    Trace trace = new TracedProbe(probe(sending), part(sending)).send(lab, sending.entry());
    Optional<Flow> stamp =
        trace.hops().stream().findFirst().flatMap(hop -> hit(hop, PipelineLayout.STAMPS));
    if (stamp.filter(GuardEntries::isAt).isPresent()) {
      String ending =
          GuardCommand.guardAgainst(session(), options.tenant(), sending.packet())
              .map(guard -> Route.droppedByGuard(trace.switchId(), guard))
              .orElse("Dropped on " + trace.switchId() + " by a guard that has ended elsewhere.");
      return new Route(
          options.tenant(), Route.describe(sending.packet()), List.of(), false, ending);
    }
    if (stamp.isPresent() && PipelineLayout.tenantOf(stamp.get().cookie()) != tenantNumber) {
      throw new CommandFailure(Exit.REFUSED, "refused: that attachment is another tenant's");
    }
    Integer version = stamp.map(PipelineLayout::versionStampedBy).orElse(null);
    List<Route.Step> steps = Route.Step.along(stops(trace.hops()), version);
    boolean delivered = trace.ending() == FrameFate.LEFT;
    return new Route(
        options.tenant(),
        Route.describe(sending.packet()),
        steps,
        delivered,
        trace.table() == PipelineLayout.ATTACHMENTS && isAttached(sending)
            ? Route.foreignSource(trace.switchId())
            : ending(trace));
  }

  private boolean isAttached(Sending sending) {
    TenantPolicy stored = session().policy(options.tenant(), null, false);
    return PolicyReader.whole(ClusterSession.itemsOf(stored))
        .sliceOn(sending.entry().switchId())
        .hasAttachment(sending.entry().number(), sending.vlan());
  }

  /** As trace has them: the switches that only carried the frame are named apart. */
  private List<PacketPath.Stop> stops(List<Hop> hops) {
    var stops = new ArrayList<PacketPath.Stop>();
    for (Hop hop : hops) {
      PacketPath.Stop stop = stop(hop);
      if (stops.isEmpty()
          || !(stops.getLast().rule().orElse(null)
              instanceof Rule(int priority, Match match, Action.ToLabel to))) {
        stops.add(stop);
      } else if (hit(hop, PipelineLayout.VERSIONS).isPresent()) {
        PacketPath.Stop sender = stops.removeLast();
        var named =
            new Rule(priority, match, new Action.Towards(stop.in().switchId(), to.setDscp()));
        stops.add(new PacketPath.Stop(sender.in(), sender.earlier(), Optional.of(named)));
        stops.add(stop);
      } else {
        err().println("The underlay brought it to " + stop.in() + ".");
      }
    }
    return stops;
  }

  private static PacketPath.Stop stop(Hop hop) {
    List<Rule> rules =
        hop.hits().stream()
            .filter(flow -> flow.table() == PipelineLayout.RULES)
            .map(RuleFlows::read)
            .toList();
    List<Rule> earlier =
        rules.stream().filter(rule -> rule.action() instanceof Action.NextStage).toList();
    return new PacketPath.Stop(
        new Port(new SwitchId(hop.switchId()), hop.inPort()),
        earlier,
        rules.stream().skip(earlier.size()).findFirst());
  }

  private static Optional<Flow> hit(Hop hop, int table) {
    return hop.hits().stream().filter(flow -> flow.table() == table).findFirst();
  }

  private static String ending(Trace trace) {
    String at = trace.switchId();
    if (trace.ending() == FrameFate.LEFT) {
      long vlan = Headers.of(trace.frame()).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
      return Route.deliveredAt(at, trace.port(), vlan);
    }
    if (trace.ending() == FrameFate.DROPPED && trace.table() == PipelineLayout.RULES) {
      return Route.droppedByRule(at);
    }
    if (trace.ending() == FrameFate.MISSED && trace.table() == PipelineLayout.RULES) {
      return Route.noRuleMatches(at);
    }
    if (trace.ending() == FrameFate.DROPPED && trace.table() == PipelineLayout.PORTS) {
      return Headers.of(trace.frame()).get(Field.IP_PROTO) == 0
          ? Route.protocolZero(at)
          : Route.firstFragmentWithoutPorts(at);
    }
    if (trace.table() == PipelineLayout.ATTACHMENTS) {
      return Route.noAttachment(at);
    }
    String how = trace.ending().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    return "Dropped on %s: %s, in table %d.".formatted(at, how, trace.table());
  }
}
