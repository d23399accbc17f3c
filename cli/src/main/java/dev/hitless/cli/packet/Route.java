package dev.hitless.cli.packet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What trace and probe both report, so that the two can be compared. */
public record Route(
    String tenant, String packet, List<Step> hops, boolean delivered, String ending) {
  /**
   * The last three are null where the packet hit no rule.
   *
   * @param peer the tenant whose step it is, if that is not the sender's
   */
  public record Step(
      @Nullable String peer,
      @JsonProperty("switch") String switchId,
      int inPort,
      @Nullable Integer version,
      @Nullable Integer priority,
      @Nullable String match,
      @Nullable String action) {

    /** A packet that the underlay has brought comes in by port 0, which no rule names. */
    public static List<Step> along(List<PacketPath.Stop> stops, @Nullable Integer version) {
      var steps = new ArrayList<Step>();
      boolean wasCarried = false;
      for (PacketPath.Stop stop : stops) {
        at(stop, wasCarried ? 0 : stop.in().number(), version).forEach(steps::add);
        wasCarried =
            stop.rule().filter(rule -> rule.action() instanceof Action.Towards).isPresent();
      }
      return steps;
    }

    Step in(String tenant) {
      return new Step(tenant, switchId, inPort, version, priority, match, action);
    }

    /** One for each stage. */
    private static Stream<Step> at(PacketPath.Stop stop, int inPort, @Nullable Integer version) {
      return Stream.concat(stop.earlier().stream().map(Optional::of), Stream.of(stop.rule()))
          .map(rule -> of(stop.in().switchId(), inPort, version, rule));
    }

    private static Step of(
        SwitchId on, int inPort, @Nullable Integer version, Optional<Rule> rule) {
      return new Step(
          null,
          on.value(),
          inPort,
          version,
          rule.map(Rule::priority).orElse(null),
          rule.map(hit -> hit.match().toString()).orElse(null),
          rule.map(hit -> hit.action().toString()).orElse(null));
    }
  }

  public static String deliveredAt(String switchId, int port, long vlan) {
    String tag = Attachment.describeVlan("VLAN ", vlan == 0 ? Attachment.UNTAGGED : (int) vlan);
    return "Delivered at %s port %d, %s.".formatted(switchId, port, tag);
  }

  public static String droppedByRule(String switchId) {
    return "Dropped by a rule on " + switchId + ".";
  }

  public static String droppedByGuard(String switchId, String guard) {
    return "Dropped on %s by the guard %s. See: hitless guard status %2$s"
        .formatted(switchId, guard);
  }

  public static String noRuleMatches(String switchId) {
    return "Dropped on " + switchId + ": no rule matches.";
  }

  public static String noAttachment(String switchId) {
    return "Dropped on " + switchId + ": the tenant has no attachment there.";
  }

  public static String firstFragmentWithoutPorts(String switchId) {
    return "Dropped on " + switchId + ": a first fragment must hold its ports.";
  }

  public static String foreignSource(String switchId) {
    return "Dropped on " + switchId + ": the source is not among that attachment's addresses.";
  }

  public static String protocolZero(String switchId) {
    return "Dropped on " + switchId + ": no packet of IP protocol 0 gets in.";
  }

  public static String describe(Packet packet) {
    boolean isIcmp = packet.isIcmp();
    return "ipProto=%d%s %s to %s%s%s"
        .formatted(
            packet.ipProto(),
            isIcmp ? " icmpType=%d icmpCode=%d".formatted(packet.srcPort(), packet.dstPort()) : "",
            host(packet.ipSrc(), isIcmp ? 0 : packet.srcPort()),
            host(packet.ipDst(), isIcmp ? 0 : packet.dstPort()),
            packet.syn() ? ", SYN" : "",
            switch (packet.part()) {
              case WHOLE -> "";
              case FIRST_FRAGMENT -> ", first fragment";
              case SHORT_FIRST_FRAGMENT -> ", short first fragment";
              case LATER_FRAGMENT -> ", later fragment";
            });
  }

  /** Gives the exit code. */
  public int print(OperatorCommand command) {
    return print(command, ending);
  }

  /** For a route that was worked out. */
  int printAsForecast(OperatorCommand command) {
    return print(command, ending.replace("Delivered", "By the policy it would be delivered"));
  }

  private int print(OperatorCommand command, String lastLine) {
    if (command.wantsJson()) {
      command
          .out()
          .println(
              new ObjectMapper()
                  .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
                  .valueToTree(this)
                  .toPrettyString());
    } else {
      Table table = Table.of("SWITCH IN VERSION PRIORITY ACTION MATCH", hops, Route::cells);
      command
          .out()
          .printf("%s: %s%n%n%s%s%n", tenant, packet, hops.isEmpty() ? "" : table + "\n", lastLine);
    }
    return (delivered ? Exit.OK : Exit.DROPPED).code();
  }

  private static List<?> cells(Step step) {
    return List.of(
        step.peer == null ? step.switchId : step.switchId + " (" + step.peer + ")",
        step.inPort,
        orBlank(step.version),
        orBlank(step.priority),
        orBlank(step.action),
        orBlank(step.match));
  }

  private static Object orBlank(@Nullable Object value) {
    return value == null ? "" : value;
  }

  private static String host(Prefix address, int port) {
    String text = address.toShortString();
    return port == 0 ? text : (address.isIpv6() ? "[" + text + "]" : text) + ":" + port;
  }
}
