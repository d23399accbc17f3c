package dev.hitless.network.compile;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Takes access away where there is no room for new entries. A compiled removal often has some,
 * since it splits a prefix that neighbours shared, or renumbers the rules that stay. This keeps the
 * entries that the switches have, wherever those treat the remaining machines' packets as the new
 * ones would. An address that was removed reaches nobody, not even a gateway around it, until the
 * tenant is next compiled. See journal/decisions/taking-access-away.md.
 */
public final class Sparing {
  private final Policy wanted;

  /** Those of the endpoints that remain. */
  private final NavigableSet<Prefix> addresses = new TreeSet<>();

  private final Map<SwitchId, NavigableSet<Prefix>> carried = new HashMap<>();

  private Sparing(Policy wanted) {
    this.wanted = wanted;
    wanted.edges().forEach(edge -> addresses.addAll(addressesIn(wanted.sliceOn(edge))));
  }

  /**
   * Exact edits that do the same as a compiled change, and put as little as they can. Nothing is
   * spared if it adds or moves an address.
   */
  public static Change of(Change compiled, Policy inUse, Fabric fabric) {
    Change exact = inUse.differenceMadeBy(fabric.labels().applyTo(compiled));
    if (exact.edits().values().stream().anyMatch(Sparing::bringsAnAddress)) {
      return exact;
    }
    var sparing = new Sparing(inUse.after(exact, inUse.version()));
    var edits = new TreeMap<>(exact.edits());
    edits.replaceAll((id, edit) -> edit.put().isEmpty() ? edit : sparing.on(id, edit, inUse));
    edits.values().removeIf(Edit::isEmpty);
    return new Change(edits, false);
  }

  private static boolean bringsAnAddress(Edit edit) {
    return !addressesIn(edit.delete()).containsAll(addressesIn(edit.put()));
  }

  private static Set<Prefix> addressesIn(Slice slice) {
    return slice.attachments().stream()
        .flatMap(each -> each.addressing().addresses().stream())
        .collect(Collectors.toSet());
  }

  private Edit on(SwitchId id, Edit exact, Policy inUse) {
    Slice present = inUse.sliceOn(id);
    Slice next = wanted.sliceOn(id);
    var had = new StagedRules(ForgedErrors.without(present.rules()));
    var rules = new StagedRules(Moves.keepingCopies(present, ForgedErrors.without(next.rules())));
    rules.renumberAsIn(had);
    new SparedLookups(had, rules, next.attachments(), addresses, this::carriedBy).keepWhatServes();
    var entries = new ArrayList<Entry>(rules.all());
    if (ForgedErrors.areIn(next)) {
      entries.addAll(ForgedErrors.asAmong(next.rules(), rules.all()));
    }
    for (Attachment each : next.attachments()) {
      entries.add(
          present
              .attachmentAt(each.port(), each.vlan())
              .filter(at -> serves(at, each))
              .orElse(each));
    }
    Edit spared = Edit.between(present, Slice.of(entries));
    return spared.put().size() < exact.put().size() ? spared : exact;
  }

  /** A gateway's edge may go on answering ARP for an address inside it that has gone. */
  private static boolean serves(Attachment present, Attachment wanted) {
    Addressing next = wanted.addressing();
    List<Prefix> answered = present.addressing().proxyArp();
    var answering =
        new Addressing(
            next.addresses(), next.subnets(), answered, next.learnsMac(), next.interfaceId());
    return answered.containsAll(next.proxyArp())
        && present.equals(new Attachment(wanted.port(), wanted.vlan(), wanted.mac(), answering));
  }

  /** The targets for which that switch takes packets from others. */
  private NavigableSet<Prefix> carriedBy(SwitchId id) {
    return carried.computeIfAbsent(
        id,
        _ -> {
          var targets = new TreeSet<Prefix>();
          wanted.sliceOn(id).rules().stream()
              .filter(rule -> rule.priority() < Priorities.DENY_THE_REST)
              .forEach(rule -> targets.add(rule.match().ipDst()));
          return targets;
        });
  }
}
