package dev.hitless.network.source;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Network.NamedSwitch;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads a network file, and finds every mistake that shows without the fabric. */
public final class NetworkReader {
  /** In characters: room for 10,000 machines with long names. */
  public static final int LONGEST_FILE = 4 << 20;

  private NetworkReader() {}

  /**
   * Reads the text of the named file.
   *
   * @throws NetworkException at the first mistake
   */
  public static Network read(String file, String text) {
    return readNew(YamlValue.parse(file, text));
  }

  /**
   * The same, but a machine that would get no lease is a mistake too.
   *
   * @param applied the tenant's present file, or no text. Its machines may stay as they are
   */
  public static Network readAfter(String applied, String file, String text) {
    YamlValue root = YamlValue.parse(file, text);
    Network network = readNew(root);
    Typos.requireLeases(
        root,
        network.endpoints(),
        () -> applied.isEmpty() ? List.of() : endpointsOf("the present file", applied));
    return network;
  }

  /** As {@link #read}, without the keys that came with edits, which the last release can't read. */
  public static Network readBelowLevel11(String file, String text) {
    YamlValue root = YamlValue.parse(file, text);
    Network network = readNew(root);
    if (needOfLevel11(root).orElse(null) instanceof YamlValue key) {
      throw key.line().error("%s needs format level 11. Raise the level first", key.name());
    }
    return network;
  }

  /** Where the file first has such a key. */
  public static Optional<SourceLocation> needOfLevel11(String file, String text) {
    return needOfLevel11(YamlValue.parse(file, text)).map(YamlValue::line);
  }

  private static Optional<YamlValue> needOfLevel11(YamlValue root) {
    return Stream.of(
            Stream.of(NetworkText.ABSENT, NetworkText.REPLIES).map(root::find),
            root.require("endpoints", "{}").entries().values().stream()
                .map(each -> each.find("interface").or(() -> each.find(Peers.KEY))),
            root.find("rules").stream()
                .flatMap(rules -> rules.items().stream())
                .map(rule -> rule.find("name")))
        .flatMap(keys -> keys)
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Network readNew(YamlValue root) {
    Network network = read(root);
    Typos.requireNone(root, network.endpoints());
    return network;
  }

  /** The same for a file that has been applied, and so may have what earlier releases let pass. */
  public static Network readStored(String file, String text) {
    return Effort.onStoredFiles(() -> read(YamlValue.parse(file, text)));
  }

  static Network read(YamlValue root) {
    root.withKeys(
        "tenant",
        "subnets",
        "groups",
        "endpoints",
        "rules",
        "paths",
        NetworkText.ABSENT,
        NetworkText.REPLIES);
    TenantId tenant = root.require("tenant", "acme").as(TenantId::new);
    List<Endpoint> endpoints = EndpointReader.read(root);
    var reader = new ClauseReader(root, endpoints);
    List<Clause> clauses =
        root.find("rules").map(YamlValue::items).orElse(List.of()).stream()
            .flatMap(rule -> reader.read(rule).stream())
            .toList();
    Optional<YamlValue> paths =
        root.find("paths")
            .filter(value -> !value.isNothing())
            .map(value -> value.withKeys("through", "throughOneOf", "avoid", "explicit"));
    return new Network(
        tenant,
        endpoints,
        Peers.keptApart(clauses, endpoints),
        switches(paths.flatMap(NetworkReader::through)),
        switches(paths.flatMap(value -> value.find("avoid"))),
        paths.flatMap(value -> value.find("explicit")).filter(YamlValue::isTrue).isPresent(),
        Stream.of(
                reader.warnings(endpoints).stream(),
                routerWithoutMac(endpoints).stream(),
                Typos.hostWithoutLease(endpoints, new SubnetReader(root)).stream(),
                trackedSctp(clauses).stream())
            .flatMap(some -> some)
            .toList(),
        root.line(),
        reader
            .firstOfLevel6()
            .or(() -> nestedOnOnePort(endpoints))
            .or(() -> Network.secondPlacesIn(endpoints).stream().map(Endpoint::line).findFirst())
            .or(
                () ->
                    endpoints.stream()
                        .filter(each -> each.address().isIpv6())
                        .map(Endpoint::line)
                        .findFirst()),
        Network.LATEST_LEVEL,
        false);
  }

  /**
   * Hosts can be asked for their Ethernet addresses, but nobody answers for those behind a router.
   */
  private static Optional<String> routerWithoutMac(List<Endpoint> endpoints) {
    return Network.firstWithoutMac(endpoints.stream().filter(each -> !each.address().isSingle()))
        .map(
            each ->
                "%s: %s has no mac. If it is a router, give it one: without, it passes on only TCP, and only once its switch has heard from it"
                    .formatted(each.line(), each.name()));
  }

  private static Optional<String> trackedSctp(List<Clause> clauses) {
    return clauses.stream()
        .filter(each -> each.tracked() && each.service().protocol() == Match.SCTP)
        .findFirst()
        .map(
            each ->
                each.line()
                    + ": on Open vSwitch, SCTP gets its replies only on the kernel datapath. Elsewhere write replies: stateless");
  }

  private static Optional<SourceLocation> nestedOnOnePort(List<Endpoint> endpoints) {
    var lastOnPort = new HashMap<Port, Prefix>();
    for (Endpoint each :
        endpoints.stream().sorted(Comparator.comparing(one -> one.address().first())).toList()) {
      Prefix before =
          lastOnPort.put(new Port(each.switchId(), each.attachment().port()), each.address());
      if (before != null && before.overlaps(each.address())) {
        return Optional.of(each.line());
      }
    }
    return Optional.empty();
  }

  /** Reads no further than the tenant's name, so it takes the files of any release. */
  public static TenantId tenantOf(String file, String text) {
    return YamlValue.parse(file, text).require("tenant", "acme").as(TenantId::new);
  }

  /** Reads only the endpoints, so it takes the files of any release. */
  public static List<Endpoint> endpointsOf(String file, String text) {
    return Effort.onStoredFiles(() -> EndpointReader.read(YamlValue.parse(file, text)));
  }

  /** Reads only the switches to go through, so it takes the files of any release. */
  public static List<NamedSwitch> waypointsOf(String file, String text) {
    return switches(
        YamlValue.parse(file, text)
            .find("paths")
            .filter(value -> !value.isNothing())
            .flatMap(paths -> paths.find("through").or(() -> paths.find("throughOneOf"))));
  }

  private static Optional<YamlValue> through(YamlValue paths) {
    Optional<YamlValue> one = paths.find("through");
    Optional<YamlValue> oneOf = paths.find("throughOneOf");
    if (one.isPresent() && (one.get().isList() || oneOf.isPresent())) {
      throw one.get()
          .line()
          .error("through takes one switch. To let any of several do, use only throughOneOf");
    }
    Optional<YamlValue> through = one.or(() -> oneOf);
    if (through.isPresent() && through.get().items().isEmpty()) {
      throw through
          .get()
          .line()
          .error("%s names no switch. Name one, or remove it", through.get().name());
    }
    return through;
  }

  private static List<NamedSwitch> switches(Optional<YamlValue> list) {
    return list.map(YamlValue::items).orElse(List.of()).stream()
        .map(item -> new NamedSwitch(item.as(SwitchId::new), item.line()))
        .toList();
  }
}
