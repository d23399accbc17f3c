package dev.hitless.simulation.workload;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.reference.Packet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Draws changes to a tenant's policy. All tenants use the same few addresses and attachments. */
public final class Amendments {
  static final int HOSTS = 3;
  static final int EDGE_PORTS = 2;
  static final int SERVICE_PORT = 443;
  private static final int FIRST_HOST = 10 << 24;

  enum Kind {
    ROUTE,
    REPLACE,
    /** One rule gets another mark, so one switch changes. */
    REMARK,
    FILTER,
    /** One rule is sent down any link, whether or not the tenant has something at its end. */
    REDIRECT,
    TRIM,
    BULK,
    ATTACH,
    DETACH,
    /** Moves off one switch altogether. */
    LEAVE,
    /** Back to an earlier version's content, so that old digests return. */
    REVERT,
    /** One rule gives way to another that a careless digest would take for it. */
    FORGE,
    NOTHING,
    EMPTY,
    INVALID
  }

  private static final Condition LOWER_RANGE = new Condition(MatchField.DST_PORT, 441, 443);
  private static final Condition UPPER_RANGE = new Condition(MatchField.DST_PORT, 442, 444);

  private final Dice dice;
  private final int vlans;
  private final Fabric fabric;
  private final List<Intent> history;
  private final Intent current;

  Amendments(Dice dice, int vlans, Fabric fabric, List<Intent> history) {
    this.dice = dice;
    this.vlans = vlans;
    this.fabric = fabric;
    this.history = history;
    this.current = history.getLast();
  }

  public static int address(int host) {
    return FIRST_HOST + host;
  }

  /** Some kinds are aimed at the given switch, which may be one that is down. */
  Amendment draw(Kind kind, SwitchId aim) {
    if (current.rules().isEmpty() && dice.percent(70)) {
      return route(current);
    }
    return switch (kind) {
      case ROUTE -> route(current);
      case REPLACE -> Amendment.replacingWith(route(Intent.EMPTY).put());
      case REMARK -> Amendment.putting(oneRule().stream().map(this::remarked).toList());
      case FILTER -> Amendment.putting(inStages(filter(oneRule().map(Item::on).orElse(aim))));
      case REDIRECT -> Amendment.putting(oneRule().stream().map(this::redirected).toList());
      case TRIM -> Amendment.deleting(dice.someOf(current.rules(), dice.oneOf(10, 50)));
      case BULK -> bulk(anySwitch());
      case ATTACH -> Amendment.putting(List.of(attachment()));
      case DETACH -> detach();
      case LEAVE -> leave(aim);
      case REVERT -> Amendment.replacingWith(dice.oneOf(history).items());
      case FORGE -> oneRule().map(Forgery::replacing).orElse(Amendment.NOTHING);
      case NOTHING -> Amendment.NOTHING;
      case EMPTY -> Amendment.replacingWith(List.of());
      case INVALID ->
          Amendment.putting(List.of(new Item(aim, new Rule(5, Match.ALL, output(9, 0)))));
    };
  }

  /** Routes one host from a few attachments to one, over a new tree of links. */
  private Amendment route(Intent base) {
    Match match = to(dice.between(0, HOSTS - 1), Match.ANY, Match.ANY);
    int priority = dice.oneOf(100, 100, 101);
    Item target = endpoint(base);
    var put = new ArrayList<>(List.of(target));
    var exit = (Attachment) target.entry();
    put.add(new Item(target.on(), new Rule(priority, match, output(exit.port(), exit.vlan()))));
    Map<SwitchId, Integer> towards = portsTowards(target.on());
    for (int sources = dice.between(1, 2); sources > 0; sources--) {
      Item source = endpoint(base);
      put.add(source);
      for (SwitchId at = source.on(); towards.containsKey(at); ) {
        put.add(
            new Item(
                at,
                new Rule(priority, match, carriedOr(output(towards.get(at), 0), at, target.on()))));
        at = Intent.nextHop(put.getLast(), fabric).orElseThrow();
      }
    }
    List<Item> old =
        base.rules().stream().filter(item -> ruleOf(item).match().equals(match)).toList();
    return new Amendment(dice.percent(80) ? old : List.of(), put, false);
  }

  private Map<SwitchId, Integer> portsTowards(SwitchId root) {
    var ports = new LinkedHashMap<SwitchId, Integer>();
    var frontier = new ArrayDeque<>(List.of(root));
    while (!frontier.isEmpty()) {
      SwitchId at = dice.percent(50) ? frontier.removeFirst() : frontier.removeLast();
      for (Fabric.LinkEnd link : dice.shuffled(List.copyOf(fabric.require(at).links().values()))) {
        SwitchId peer = link.peer().switchId();
        if (!peer.equals(root) && !ports.containsKey(peer)) {
          ports.put(peer, link.peer().number());
          frontier.add(peer);
          if (dice.percent(30)) {
            break;
          }
        }
      }
    }
    return ports;
  }

  private Item endpoint(Intent base) {
    List<Item> own = base.attachments();
    return dice.percent(own.size() * 30) ? dice.oneOf(own) : attachment();
  }

  private Item attachment() {
    long mac = dice.percent(30) ? dice.between(1, 3) : Attachment.NO_MAC;
    return new Item(
        anySwitch(), new Attachment(dice.between(1, EDGE_PORTS), dice.between(1, vlans), mac));
  }

  private Amendment detach() {
    List<Item> gone = dice.someOf(current.attachments(), 40);
    Intent rest = current.after(Amendment.deleting(gone));
    for (Item item : current.rules()) {
      if (ruleOf(item).action() instanceof Action.Output to
          && to.delivers()
          && rest.attachmentAt(item.on(), to.port(), to.vlan()).isEmpty()) {
        gone.add(item);
      }
    }
    return Amendment.deleting(gone);
  }

  Amendment leave(SwitchId id) {
    return Amendment.deleting(current.dependingOn(id, fabric));
  }

  /** Swaps the rules that only take up room for a fair part of the table. */
  private Amendment bulk(SwitchId id) {
    int first = dice.between(1, 30);
    int count = dice.between(1, Math.min(30, fabric.require(id).capacity() * 3 / 4 + 1));
    return new Amendment(
        current.rules().stream()
            .filter(item -> item.on().equals(id) && ruleOf(item).priority() == 1)
            .toList(),
        padding(id, first, count),
        false);
  }

  static List<Item> padding(SwitchId id, int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(port -> new Item(id, new Rule(1, to(HOSTS, Match.ANY, port), Action.DROP)))
        .toList();
  }

  /** A rule that other switches' packets meet, and a different one for each number. */
  static List<Item> block(SwitchId id, int number) {
    Match match = to(number % HOSTS, Match.ANY, SERVICE_PORT);
    return List.of(new Item(id, new Rule(1_000 + number, match, Action.DROP)));
  }

  private Item filter(SwitchId id) {
    int host = dice.between(0, HOSTS - 1);
    int inPort = dice.oneOf(Match.ANY, 1);
    Match match =
        dice.percent(75)
            ? to(host, inPort, dice.oneOf(SERVICE_PORT, SERVICE_PORT, 0))
            : fragmentsTo(host, inPort, dice.oneOf(Match.LATER, Match.NOT_LATER));
    return new Item(id, new Rule(dice.between(200, 202), varied(match), Action.DROP));
  }

  /**
   * In some versions a filter only puts its packets in groups, and a later stage drops those of one
   * pair of groups. The others go on to the routes, which name no stage.
   */
  private List<Item> inStages(Item filter) {
    if (history.size() % 3 != 0) {
      return withTwin(filter);
    }
    Rule rule = ruleOf(filter);
    var grouping =
        new Action.NextStage(
            2, Groups.of(rule.priority() % 2 + 32, 127), Groups.of(history.size() / 3 % 2 + 64));
    Match grouped =
        Match.of(
            List.of(
                Condition.of(MatchField.IP_DST, rule.match().ipDst()),
                Condition.of(MatchField.STAGE, 2),
                Condition.of(MatchField.SRC_GROUP, 32),
                Condition.of(MatchField.DST_GROUP, 65)));
    return List.of(
        new Item(
            filter.on(),
            new Rule(
                rule.priority() + 10,
                rule.match().and(List.of(Condition.of(MatchField.STAGE, 0))),
                grouping)),
        new Item(filter.on(), new Rule(220, grouped, Action.DROP)));
  }

  /** A filter of the lower range comes with one that differs from it only in its range. */
  private static List<Item> withTwin(Item filter) {
    var conditions = ruleOf(filter).match().conditions();
    if (!conditions.remove(LOWER_RANGE)) {
      return List.of(filter);
    }
    conditions.add(UPPER_RANGE);
    return List.of(
        filter,
        new Item(
            filter.on(), new Rule(ruleOf(filter).priority(), Match.of(conditions), Action.DROP)));
  }

  /** In some versions a filter of a port names more. The two ranges share a block. */
  private Match varied(Match filter) {
    if (filter.dstPort() != SERVICE_PORT) {
      return filter;
    }
    var conditions = filter.conditions();
    conditions.removeIf(
        it -> it.field() == MatchField.DST_PORT || it.field() == MatchField.IP_PROTO);
    Condition tcp = Condition.of(MatchField.IP_PROTO, Match.TCP);
    switch (history.size() % 8) {
      case 1 -> conditions.addAll(List.of(tcp, LOWER_RANGE));
      case 3 -> conditions.addAll(List.of(tcp, UPPER_RANGE));
      case 5 -> conditions.addAll(List.of(tcp, Condition.of(MatchField.OPENS_CONNECTION, 1)));
      case 7 ->
          conditions.addAll(
              List.of(
                  Condition.of(MatchField.IP_PROTO, Match.ICMP),
                  Condition.of(MatchField.ICMP_TYPE, Packet.ICMP_TYPE),
                  Condition.of(MatchField.ICMP_CODE, SERVICE_PORT & 0xff)));
      default -> {
        return filter;
      }
    }
    return Match.of(conditions);
  }

  private Item remarked(Item item) {
    return ruleOf(item).action() instanceof Action.Output to
        ? doing(item, new Action.Output(to.port(), to.vlan(), dice.between(0, 63)))
        : item;
  }

  private Item redirected(Item item) {
    List<Integer> ports =
        fabric.find(item.on()).map(on -> List.copyOf(on.links().keySet())).orElse(List.of());
    return ports.isEmpty()
        ? item
        : doing(
            item,
            carriedOr(
                output(dice.oneOf(ports), 0),
                item.on(),
                fabric.labels().isEmpty() ? item.on() : anySwitch()));
  }

  /** Only a fabric that has an underlay already gets rules that use it. */
  private Action carriedOr(Action explicit, SwitchId from, SwitchId to) {
    return fabric.labels().isEmpty() || from.equals(to) || dice.percent(25)
        ? explicit
        : new Action.Towards(to, fabric.labels().of(to), ((Action.Output) explicit).setDscp());
  }

  private static Item doing(Item item, Action action) {
    return new Item(item.on(), new Rule(ruleOf(item).priority(), ruleOf(item).match(), action));
  }

  private Action output(int port, int vlan) {
    return new Action.Output(
        port, vlan, dice.percent(50) ? dice.between(0, 63) : Action.Output.KEEP_DSCP);
  }

  private static Match to(int host, int inPort, int dstPort) {
    int protocol = dstPort == Match.ANY ? Match.ANY : Match.TCP;
    return new Match(
        inPort, Prefix.ANY, new Prefix(address(host), 32), protocol, Match.ANY, dstPort, Match.ANY);
  }

  private static Match fragmentsTo(int host, int inPort, int laterFragment) {
    int any = Match.ANY;
    return new Match(
        inPort, Prefix.ANY, new Prefix(address(host), 32), any, any, any, any, laterFragment);
  }

  private Optional<Item> oneRule() {
    List<Item> rules = current.rules();
    return rules.isEmpty() ? Optional.empty() : Optional.of(dice.oneOf(rules));
  }

  private SwitchId anySwitch() {
    return dice.oneOf(List.copyOf(fabric.switches())).id();
  }

  private static Rule ruleOf(Item item) {
    return (Rule) item.entry();
  }
}
