package dev.hitless.cli.packet;

import dev.hitless.cli.change.VersionHistory;
import dev.hitless.cli.guard.GuardCommand;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.packet.PacketOptions.Sending;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.client.CallFailure;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.DecidingLine;
import dev.hitless.network.trace.Handshake;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PortStatus;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TenantPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "trace",
    description = {
      "Work out each hop of a packet, and the rule that it hits there.",
      "Nothing is sent. Exits with 5 if the packet would be dropped, or meet a link or port that is down."
    },
    footer = {
      "  hitless trace shop --from web-1 --to db --port 5432",
      "  hitless trace acme --from leaf-1:3:120 --src 10.0.1.5 --to 10.0.2.7 --version 3"
    })
public final class TraceCommand extends OperatorCommand implements Callable<Integer> {
  private static final int MOST_TENANTS = 6;

  @Mixin private PacketOptions options;

  @Option(names = "--version", paramLabel = "N", description = "The latest if left out.")
  private @Nullable Integer version;

  @Option(names = "--reply", description = "It answers a connection that the other side opened.")
  private boolean reply;

  @Option(
      names = "--related",
      description = "It is an ICMP error about the connection that the other options describe.")
  private boolean related;

  /** The packet's way through one tenant. */
  private record Leg(TenantPolicy stored, Policy policy, Sending sending, PacketPath journey) {
    SwitchId lastSwitch() {
      return journey.stops().getLast().in().switchId();
    }
  }

  @Override
  public Integer call() {
    TenantPolicy stored = session().policy(options.tenant(), version, false);
    Sending sending = options.resolve(session(), stored).as(Packet.State.of(reply, related));
    Fabric fabric = session().fabric();
    var legs = new ArrayList<Leg>();
    Optional<String> failure = follow(fabric, stored, policyOf(stored), sending, legs);
    var steps = new ArrayList<Route.Step>();
    for (int index = 0; index < legs.size(); index++) {
      TenantPolicy own = legs.get(index).stored();
      for (Route.Step step :
          Route.Step.along(legs.get(index).journey().stops(), own.getVersion())) {
        steps.add(index == 0 ? step : step.in(own.getTenant()));
      }
    }
    int exit =
        new Route(
                options.tenant(),
                Route.describe(sending.packet()),
                steps,
                failure.isEmpty(),
                failure.orElseGet(() -> ending(legs.getLast().journey())))
            .printAsForecast(this);
    for (Leg leg : legs) {
      lineOfItsFile(leg.stored(), leg.policy(), leg.sending(), leg.journey())
          .map(line -> legs.size() == 1 ? line : leg.stored().getTenant() + ": " + line)
          .ifPresent((wantsJson() ? err() : out())::println);
      if (failure.isEmpty()) {
        Handshake.whyNoConnection(
                fabric, leg.policy(), leg.sending().vlan(), leg.sending().packet(), leg.journey())
            .ifPresent(err()::println);
        warnOfFullTrackers(leg.journey(), leg.stored());
      }
    }
    return exit;
  }

  private static Policy policyOf(TenantPolicy stored) {
    return PolicyReader.whole(ClusterSession.itemsOf(stored));
  }

  /** Adds the legs from here on. Says how it ends, unless it is known to reach a host. */
  private Optional<String> follow(
      Fabric fabric, TenantPolicy stored, Policy policy, Sending sending, List<Leg> legs) {
    PacketPath journey =
        PacketPath.of(
            fabric,
            portsDown(stored, policy),
            policy,
            sending.entry(),
            sending.vlan(),
            sending.packet());
    if (stored.getInForceVersion() < stored.getVersion()) {
      err()
          .printf(
              "Version %d%s is not yet in force at every edge.%n",
              stored.getVersion(), legs.isEmpty() ? "" : " of " + stored.getTenant());
    }
    Optional<String> guard =
        version == null && journey.getsIn()
            ? GuardCommand.guardAgainst(session(), stored.getTenant(), sending.packet())
            : Optional.empty();
    if (guard.isPresent()) {
      return Optional.of(Route.droppedByGuard(sending.entry().switchId().value(), guard.get()));
    }
    legs.add(new Leg(stored, policy, sending, journey));
    Optional<String> broken = version == null ? brokenWay(journey, stored) : Optional.empty();
    if (broken.isPresent() || journey.ending() != PacketPath.Ending.DELIVERED) {
      return broken.or(() -> Optional.of(ending(journey)));
    }
    return journey.peeringIn(policy).flatMap(half -> followInto(half, fabric, legs));
  }

  /** By the peer's latest version, and only as far as the token may read it. */
  private Optional<String> followInto(Peering half, Fabric fabric, List<Leg> legs) {
    Leg last = legs.getLast();
    SwitchId on = last.lastSwitch();
    if (legs.size() == MOST_TENANTS) {
      return Optional.of("Dropped on " + on + ": the packet crosses too many tenants.");
    }
    Optional<TenantPolicy> stored;
    try {
      stored = ClusterSession.ifFound(() -> session().policy(half.peer().value(), null, false));
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() == Problem.Reason.FORBIDDEN) {
        return Optional.of(
            "Handed to the peer %s on %s. Its own rules decide from there, and this token may not read them."
                .formatted(half.peer(), on));
      }
      throw e;
    }
    Policy policy = stored.map(TraceCommand::policyOf).orElse(Policy.NONE);
    Optional<Attachment> entry = half.otherHalf().in(policy.sliceOn(on));
    if (entry.isEmpty()) {
      return Optional.of(
          "Dropped on %s: %s has no endpoint there with the peer %s."
              .formatted(on, half.peer(), half.tenant()));
    }
    var sending =
        new Sending(
            new Port(on, entry.get().port()),
            Attachment.UNTAGGED,
            last.journey().marked(last.sending().packet()));
    return follow(fabric, stored.orElseThrow(), policy, sending, legs);
  }

  /** The packet itself still arrives. */
  private void warnOfFullTrackers(PacketPath journey, TenantPolicy stored) {
    Stream.of(journey.stops().getFirst(), journey.stops().getLast())
        .map(stop -> stop.in().switchId().value())
        .distinct()
        .filter(id -> version == null && stored.getFullTrackersList().contains(id))
        .forEach(
            id ->
                err()
                    .printf(
                        "The connection tracker of %s is full for %s, so a new connection may get no replies.%n",
                        id, stored.getTenant()));
  }

  /** A file of an earlier release may no longer be read. */
  private Optional<String> lineOfItsFile(
      TenantPolicy stored, Policy policy, Sending sending, PacketPath journey) {
    boolean isDelivered = journey.ending() == PacketPath.Ending.DELIVERED;
    String file = VersionHistory.fileOf(session(), stored).text();
    if (file.isEmpty()
        || sending.packet().part() == Packet.Part.LATER_FRAGMENT
        || !(isDelivered || journey.ending() == PacketPath.Ending.DROPPED_BY_RULE)) {
      return Optional.empty();
    }
    try {
      DecidingLine.Finding found =
          DecidingLine.of(
              NetworkReader.readStored(stored.getTenant(), file).withPorts(policy, _ -> false),
              sending.entry(),
              sending.packet());
      return Optional.of(
          found.sentence()
              + (found.allows() == isDelivered ? "" : " But the policy differs from that file."));
    } catch (NetworkException _) {
      return Optional.empty();
    }
  }

  private Set<Port> portsDown(TenantPolicy stored, Policy policy) {
    if (version != null) {
      return Set.of();
    }
    var down = new HashSet<Port>();
    stored.getTroubledPortsList().stream()
        .filter(TraceCommand::servesNobody)
        .forEach(each -> down.add(new Port(new SwitchId(each.getSwitch()), each.getPort())));
    if (policy.usesUnderlay()) {
      down.addAll(linksDown().keySet());
    }
    return down;
  }

  private static boolean servesNobody(PortStatus port) {
    return port.getState() == PortStatus.State.MISSING || port.getState() == PortStatus.State.DOWN;
  }

  /** A port that is changed and works is only mentioned. */
  private Optional<String> brokenWay(PacketPath journey, TenantPolicy stored) {
    Optional<String> atEntry = brokenPort(journey.stops().getFirst().in(), stored);
    Optional<String> broken = atEntry.or(() -> brokenLink(journey));
    if (broken.isPresent() || journey.ending() != PacketPath.Ending.DELIVERED) {
      return broken;
    }
    PacketPath.Stop last = journey.stops().getLast();
    int exit = ((Action.Output) last.rule().orElseThrow().action()).port();
    return brokenPort(new Port(last.in().switchId(), exit), stored);
  }

  private Optional<String> brokenPort(Port port, TenantPolicy stored) {
    for (PortStatus each : stored.getTroubledPortsList()) {
      if (each.getSwitch().equals(port.switchId().value()) && each.getPort() == port.number()) {
        String message = Phrases.printable(each.getMessage());
        if (servesNobody(each)) {
          return Optional.of("Lost: " + message);
        }
        err().println(message);
      }
    }
    return Optional.empty();
  }

  /** Their states, by either end. */
  private Map<Port, String> linksDown() {
    var down = new HashMap<Port, String>();
    for (var link : session().linksDown().getLinksList()) {
      Stream.of(link.getA(), link.getB())
          .forEach(end -> down.put(FabricSpecs.port(end), LinkFaults.describe(link.getState())));
    }
    return down;
  }

  /** The first on its way that an agent knows to carry nothing. */
  private Optional<String> brokenLink(PacketPath journey) {
    Map<Port, String> down = linksDown();
    for (int next = 1; next < journey.stops().size(); next++) {
      PacketPath.Stop stop = journey.stops().get(next - 1);
      if (!(stop.rule().orElseThrow().action() instanceof Action.Output(int port, _, _, _))) {
        continue;
      }
      String at = stop.in().switchId().value();
      var near = new Port(stop.in().switchId(), port);
      String state = stateAt(near);
      // Only the end that runs BFD says that the link answers all the same.
      if (down.containsKey(near)
          && !state.equals(LinkFaults.ANSWERS_WITHOUT_BFD)
          && !stateAt(journey.stops().get(next).in()).equals(LinkFaults.ANSWERS_WITHOUT_BFD)) {
        state = down.get(near);
      }
      if (state.equals("silent") || state.startsWith("closed") || state.startsWith("down")) {
        return Optional.of(
            "Lost after %s: its link on port %d is %s. See: hitless switch show %1$s"
                .formatted(at, port, state));
      }
    }
    return Optional.empty();
  }

  private String stateAt(Port end) {
    var request = GetSwitchRequest.newBuilder().setId(end.switchId().value()).build();
    return session()
        .call(OperatorGrpc.getGetSwitchMethod(), request)
        .getLinksOrDefault(end.number(), "unknown");
  }

  private static String ending(PacketPath journey) {
    PacketPath.Stop last = journey.stops().getLast();
    String at = last.in().switchId().value();
    return switch (journey.ending()) {
      case DELIVERED -> {
        var output = (Action.Output) last.rule().orElseThrow().action();
        yield Route.deliveredAt(at, output.port(), output.vlan());
      }
      case DROPPED_BY_RULE -> Route.droppedByRule(at);
      case NO_RULE -> Route.noRuleMatches(at);
      case NO_ATTACHMENT -> Route.noAttachment(at);
      case FIRST_FRAGMENT_WITHOUT_PORTS -> Route.firstFragmentWithoutPorts(at);
      case FOREIGN_SOURCE -> Route.foreignSource(at);
      case NEIGHBOUR_DISCOVERY -> "Dropped on " + at + ": neighbour discovery ends at the edge.";
      case PROTOCOL_ZERO -> Route.protocolZero(at);
      case NO_ROUTE ->
          "Lost after " + at + ": no path that works leads on. See: hitless link list --down";
      case NO_LINK -> "Dropped on " + at + ": that link is no longer in the fabric.";
      case LOOP -> "Dropped at the hop limit: the rules make a loop.";
    };
  }
}
