package dev.hitless.cli.packet;

import dev.hitless.cli.change.VersionHistory;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.network.source.InterfacePorts;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.Service;
import dev.hitless.network.source.Spelling;
import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.TenantPolicy;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The packet that trace and probe follow, by the names of endpoints or by addresses. */
public final class PacketOptions {
  /** A packet, and the attachment where it enters. */
  public record Sending(Port entry, int vlan, Packet packet) {
    Sending as(Packet.State state) {
      return new Sending(entry, vlan, packet.as(state));
    }
  }

  private static final Pattern ATTACHMENT =
      Pattern.compile("([^:]+):([0-9]{1,5})(?::([0-9]{1,4}))?");
  private static final String ADDRESS = "[0-9]+(\\.[0-9]+){3}|[^/:]*:[^/]*";

  @Parameters(paramLabel = "TENANT")
  private String tenant;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "WHERE",
      description =
          "An endpoint, or an attachment as SWITCH:PORT:VLAN, or SWITCH:PORT if untagged.")
  private String from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "WHERE",
      description = "An endpoint or an address.")
  private String to;

  @Option(
      names = "--src",
      paramLabel = "ADDRESS",
      description = "The source address (default: one of the endpoint's).")
  private @Nullable String source;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description = "tcp, udp, sctp, icmp or a number (default: tcp with a port, else icmp).")
  private @Nullable String protocol;

  @Option(names = "--port", paramLabel = "N", description = "The destination port.")
  private int dstPort;

  @Option(names = "--src-port", paramLabel = "N", description = "The source port (default: 49152).")
  private @Nullable Integer chosenSrcPort;

  @Option(
      names = "--icmp-type",
      paramLabel = "N",
      description = "For ICMP (default: an echo request, 8 or in IPv6 128).")
  private @Nullable Integer icmpType;

  @Option(names = "--icmp-code", paramLabel = "N", description = "For ICMP (default: 0).")
  private @Nullable Integer icmpCode;

  @Option(
      names = "--fragment",
      paramLabel = "WHICH",
      description =
          "A fragment of the datagram: first, later, or short (a first without its ports).")
  private @Nullable String fragment;

  @Option(
      names = "--syn",
      negatable = true,
      description =
          "The TCP segment that opens a connection: the default, unless --src-port is given.")
  private @Nullable Boolean syn;

  @Option(
      names = {"-6", "--ipv6"},
      description = "Use the endpoints' IPv6 addresses.")
  private boolean ipv6;

  public String tenant() {
    return tenant;
  }

  public Sending resolve(ClusterSession session, TenantPolicy policy) {
    boolean usesNames = !to.matches(ADDRESS) || !ATTACHMENT.matcher(from).matches();
    return resolve(
        usesNames ? VersionHistory.fileOf(session, policy).text() : "",
        () ->
            PolicyReader.whole(
                ClusterSession.itemsOf(session.policy(tenant, policy.getVersion(), true))));
  }

  /** Takes the tenant's network file; empty if it has none. */
  Sending resolve(String networkFile) {
    return resolve(networkFile, () -> Policy.NONE);
  }

  /** The policy is asked for only to find the port of an interface. */
  private Sending resolve(String networkFile, Supplier<Policy> policy) {
    IpVersion version = version(networkFile);
    Prefix destination =
        to.matches(ADDRESS)
            ? Prefix.parse(to)
            : hostIn(endpoint(to, version, networkFile), networkFile);
    Matcher attachment = ATTACHMENT.matcher(from);
    if (attachment.matches()) {
      return new Sending(
          new Port(new SwitchId(attachment.group(1)), Integer.parseInt(attachment.group(2))),
          attachment.group(3) == null
              ? Attachment.UNTAGGED
              : Attachment.requireVlanId(Integer.parseInt(attachment.group(3))),
          packet(givenSource().orElse(somewhereIn(version)), destination));
    }
    Endpoint written = endpoint(from, version, networkFile);
    Endpoint sender =
        written.attachment().interfaceId().isEmpty()
            ? written
            : InterfacePorts.givenTo(List.of(written), policy.get(), _ -> false).getFirst();
    return new Sending(
        new Port(sender.switchId(), sender.attachment().port()),
        sender.attachment().vlan(),
        packet(givenSource().orElseGet(() -> hostIn(sender, networkFile)), destination));
  }

  private Optional<Prefix> givenSource() {
    return Optional.ofNullable(source).map(text -> Prefix.parse(text).first());
  }

  /** That of the addresses that are given. Otherwise IPv4, unless an endpoint has only IPv6. */
  private IpVersion version(String networkFile) {
    var given = EnumSet.noneOf(IpVersion.class);
    givenSource().ifPresent(address -> given.add(address.version()));
    if (to.matches(ADDRESS)) {
      given.add(Prefix.parse(to).version());
    }
    if (ipv6) {
      given.add(IpVersion.V6);
    }
    if (given.size() > 1) {
      throw CommandFailure.notSent("--src, --to and --ipv6 must agree in their version of IP");
    } else if (!given.isEmpty()) {
      return given.iterator().next();
    }
    boolean lacksIpv4 =
        Stream.of(to, from)
            .filter(name -> !ATTACHMENT.matcher(name).matches())
            .anyMatch(name -> endpoints(name, networkFile).allMatch(it -> it.address().isIpv6()));
    return lacksIpv4 ? IpVersion.V6 : IpVersion.V4;
  }

  /** Set aside for documentation, so no endpoint inside a default route is likely to have it. */
  private static Prefix somewhereIn(IpVersion version) {
    return Prefix.parse(version == IpVersion.V4 ? "203.0.113.1" : "3fff::1");
  }

  private Packet packet(Prefix origin, Prefix destination) {
    int srcPort = Objects.requireNonNullElse(chosenSrcPort, 49_152);
    if (Math.min(srcPort, dstPort) < 0 || Math.max(srcPort, dstPort) > 65_535) {
      throw CommandFailure.notSent("a port must be from 0 to 65535");
    }
    String name = protocol != null ? protocol : dstPort == 0 ? "icmp" : "tcp";
    int named =
        Service.protocolNamed(name)
            .orElseThrow(
                () -> CommandFailure.notSent(name + " is not tcp, udp, sctp, icmp or 0 to 255"));
    int number = name.equalsIgnoreCase("icmp") ? destination.version().icmp() : named;
    if (Boolean.TRUE.equals(syn) && number != Match.TCP) {
      throw CommandFailure.notSent("--syn goes only with tcp");
    }
    int type = Objects.requireNonNullElse(icmpType, destination.isIpv6() ? 128 : 8);
    int code = Objects.requireNonNullElse(icmpCode, 0);
    boolean isIcmp = number == destination.version().icmp();
    if (!isIcmp && (icmpType != null || icmpCode != null)) {
      throw CommandFailure.notSent("--icmp-type and --icmp-code go only with icmp");
    } else if (Math.min(type, code) < 0 || Math.max(type, code) > 255) {
      throw CommandFailure.notSent("an ICMP type or code must be from 0 to 255");
    }
    boolean hasPorts = Match.hasPorts(number);
    return new Packet(
        origin,
        destination,
        number,
        hasPorts ? srcPort : isIcmp ? type : 0,
        hasPorts ? dstPort : code,
        0,
        part(),
        number == Match.TCP && Objects.requireNonNullElse(syn, chosenSrcPort == null));
  }

  private Packet.Part part() {
    return switch (fragment) {
      case null -> Packet.Part.WHOLE;
      case "first" -> Packet.Part.FIRST_FRAGMENT;
      case "short" -> Packet.Part.SHORT_FIRST_FRAGMENT;
      case "later" -> Packet.Part.LATER_FRAGMENT;
      default ->
          throw CommandFailure.notSent("--fragment is first, later or short, not " + fragment);
    };
  }

  private Endpoint endpoint(String name, IpVersion version, String networkFile) {
    return endpoints(name, networkFile)
        .filter(each -> each.address().version() == version)
        .findFirst()
        .orElseThrow(() -> CommandFailure.notSent(name + " has no address of " + version));
  }

  /** One for each of its addresses. */
  private Stream<Endpoint> endpoints(String name, String networkFile) {
    if (networkFile.isEmpty()) {
      throw CommandFailure.notSent(
          "this version of %s has no network file to look up %s in. Use --from SWITCH:PORT:VLAN --to ADDRESS"
              .formatted(tenant, name));
    }
    List<Endpoint> endpoints = NetworkReader.endpointsOf(tenant, networkFile);
    List<String> names = endpoints.stream().map(Endpoint::name).distinct().toList();
    List<Endpoint> secondPlaces =
        Network.secondPlacesIn(endpoints).stream()
            .filter(each -> name.equals(each.name() + Network.SECOND_PLACE))
            .toList();
    if (!names.contains(name) && secondPlaces.isEmpty()) {
      throw CommandFailure.notSent(
          "%s has no endpoint %s. %s"
              .formatted(
                  tenant,
                  name,
                  Spelling.didYouMean(name, names).orElse("It has " + String.join(", ", names))));
    }
    return Stream.concat(
        endpoints.stream().filter(each -> each.name().equals(name)), secondPlaces.stream());
  }

  /** An address that is this endpoint's, and no narrower one's. */
  private Prefix hostIn(Endpoint endpoint, String networkFile) {
    Prefix prefix = endpoint.address();
    List<Prefix> narrower =
        NetworkReader.endpointsOf(tenant, networkFile).stream()
            .map(Endpoint::address)
            .filter(other -> other.length() > prefix.length() && prefix.overlaps(other))
            .toList();
    Prefix usual = prefix.length() == 0 ? somewhereIn(prefix.version()) : prefix.first().next();
    // Every gap begins just after a narrower prefix, or where this one does.
    return Stream.of(
            Stream.of(usual), narrower.stream().map(Prefix::next), Stream.of(prefix.first()))
        .flatMap(hosts -> hosts)
        .filter(host -> prefix.contains(host) && narrower.stream().noneMatch(n -> n.contains(host)))
        .findFirst()
        .orElseThrow(
            () ->
                CommandFailure.notSent(
                    "every address of %s belongs to a narrower endpoint. Name one of those"
                        .formatted(endpoint.name())));
  }
}
