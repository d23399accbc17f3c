package dev.hitless.simulation.reference;

import static java.util.stream.Collectors.toCollection;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Groups;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** One version of a tenant's policy, in the plainest form. Immutable. */
public final class Intent {
  public static final Intent EMPTY = new Intent(List.of());

  private final List<Item> items;
  private final Map<SwitchId, Set<Entry>> bySwitch = new TreeMap<>();
  // Seeds that run at once share the empty one.
  private final Map<SwitchId, Set<Entry>> flowsBySwitch = new ConcurrentHashMap<>();

  private Intent(Collection<Item> items) {
    this.items = List.copyOf(items);
    for (Item item : items) {
      bySwitch.computeIfAbsent(item.on(), _ -> new LinkedHashSet<>()).add(item.entry());
    }
  }

  /** Those entries, and nothing on any other switch. */
  public static Intent of(SwitchId on, Collection<Entry> entries) {
    return new Intent(entries.stream().map(entry -> new Item(on, entry)).toList());
  }

  public Intent after(Amendment amendment) {
    var byIdentity = new LinkedHashMap<Item, Item>();
    if (!amendment.replace()) {
      items.forEach(item -> byIdentity.put(item.identity(), item));
    }
    amendment.delete().forEach(item -> byIdentity.remove(item.identity()));
    amendment.put().forEach(item -> byIdentity.put(item.identity(), item));
    return new Intent(byIdentity.values());
  }

  public List<Item> items() {
    return items;
  }

  public List<Item> attachments() {
    return items.stream().filter(Item::isAttachment).toList();
  }

  public List<Item> rules() {
    return items.stream().filter(item -> !item.isAttachment()).toList();
  }

  public Set<Entry> on(SwitchId id) {
    return bySwitch.getOrDefault(id, Set.of());
  }

  /** With a range of ports as the blocks that the switch must hold. */
  public Set<Entry> flowsOn(SwitchId id) {
    return flowsBySwitch.computeIfAbsent(
        id,
        _ ->
            on(id).stream()
                .map(Intent::asRead)
                .flatMap(Blocks::of)
                .collect(toCollection(LinkedHashSet::new)));
  }

  /** The checks read from the tables no switch's name, no host's addresses and no reopening. */
  private static Entry asRead(Entry entry) {
    if (entry instanceof Attachment at) {
      return new Attachment(at.port(), at.vlan(), at.mac());
    } else if (entry instanceof Rule(int priority, Match match, Action.NextStage next)) {
      return new Rule(
          priority,
          match,
          new Action.NextStage(next.stage(), next.setSrcGroups(), next.setDstGroups()));
    }
    return entry instanceof Rule(int priority, Match match, Action.Towards to)
        ? new Rule(priority, match, new Action.ToLabel(to.label(), to.setDscp()))
        : entry;
  }

  /** How much of the rule table it takes. */
  public int ruleCountOn(SwitchId id) {
    return (int) flowsOn(id).stream().filter(Rule.class::isInstance).count();
  }

  public boolean isEdge(SwitchId id) {
    return flowsOn(id).size() > ruleCountOn(id);
  }

  public Optional<Attachment> attachmentAt(SwitchId id, int port, int vlan) {
    for (Entry entry : on(id)) {
      if (entry instanceof Attachment at && at.port() == port && at.vlan() == vlan) {
        return Optional.of(at);
      }
    }
    return Optional.empty();
  }

  /** The rule that decides what becomes of a packet on that switch. */
  public Optional<Rule> ruleFor(SwitchId id, Packet packet) {
    return winners(id, packet).getLast().stream().findFirst();
  }

  /**
   * For each stage that it reaches. Rules of one priority may overlap if their actions are equal.
   */
  List<Set<Rule>> winners(SwitchId id, Packet packet) {
    var stages = new ArrayList<Set<Rule>>();
    var state = new Packet.State(0, Groups.NONE, Groups.NONE);
    while (true) {
      var byPriority = new TreeMap<Integer, Set<Rule>>(Map.of(0, Set.of()));
      for (Entry entry : on(id)) {
        if (entry instanceof Rule rule && packet.matches(rule.match(), state)) {
          byPriority.computeIfAbsent(rule.priority(), _ -> new LinkedHashSet<>()).add(rule);
        }
      }
      stages.add(byPriority.lastEntry().getValue());
      if (!(stages.getLast().stream().findFirst().orElse(null)
          instanceof Rule(_, _, Action.NextStage(int stage, Groups sources, Groups targets, _)))) {
        return stages;
      }
      state =
          new Packet.State(
              stage,
              sources.isEmpty() ? state.srcGroups() : sources,
              targets.isEmpty() ? state.dstGroups() : targets);
    }
  }

  /** The switch that the item sends to, if it is a rule that outputs onto a link. */
  public static Optional<SwitchId> nextHop(Item item, Fabric fabric) {
    if (item.entry() instanceof Rule(_, _, Action.Towards to)) {
      return Optional.of(to.target());
    }
    return item.entry() instanceof Rule(_, _, Action.Output to) && !to.delivers()
        ? fabric
            .find(item.on())
            .map(on -> on.links().get(to.port()))
            .map(link -> link.peer().switchId())
        : Optional.empty();
  }

  /** What is on that switch, and the rules that send to it. */
  public List<Item> dependingOn(SwitchId id, Fabric fabric) {
    return items.stream()
        .filter(item -> item.on().equals(id) || nextHop(item, fabric).equals(Optional.of(id)))
        .toList();
  }

  /** The first item that makes this an invalid policy for that fabric. */
  public Optional<Item> flaw(Fabric fabric) {
    return items.stream().filter(item -> !isValid(item, fabric)).findFirst();
  }

  private boolean isValid(Item item, Fabric fabric) {
    Optional<Fabric.Switch> on = fabric.find(item.on());
    return on.isPresent()
        && switch (item.entry()) {
          case Attachment at -> !on.get().links().containsKey(at.port());
          case Rule rule ->
              hasTarget(on.get(), rule)
                  && on(item.on()).stream().noneMatch(other -> isAmbiguous(rule, other));
        };
  }

  private boolean hasTarget(Fabric.Switch on, Rule rule) {
    return !(rule.action() instanceof Action.Output to)
        || (to.delivers()
            ? attachmentAt(on.id(), to.port(), to.vlan()).isPresent()
            : on.links().containsKey(to.port()));
  }

  private static boolean isAmbiguous(Rule rule, Entry entry) {
    return entry instanceof Rule other
        && rule.priority() == other.priority()
        && !rule.action().equals(other.action())
        && overlap(rule.match(), other.match());
  }

  private static boolean overlap(Match a, Match b) {
    for (Condition one : a.conditions()) {
      for (Condition other : b.conditions()) {
        if (one.field() == other.field()
            && one.field().form() != MatchField.Form.BIT
            && Math.max(one.first(), other.first()) > Math.min(one.last(), other.last())) {
          return false;
        }
      }
    }
    return true;
  }
}
