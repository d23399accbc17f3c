package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.lab.workload.CommitLine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The switches that are out of order in {@code cloud}, and the commits that may meet them. */
final class FaultyFleet {
  private static final int REBOOT_MS = 20_000;
  private static final int FLAP_MS = 5_000;
  private static final int SLOW_MS = 200;

  /** After so long, no commit may be refused for a switch that is off. */
  private static final int DARK_AFTER_MS = 15_000;

  /** The time that a commit is given beside a switch that fails just then. */
  private static final int PATIENCE_MS = 30_000;

  /** A commit may still be under way when a fault begins, or meet the refill after it. */
  private static final int BEFORE_MS = 3_000;

  private static final int AFTER_MS = 10_000;

  /** The worst comes first, and names a commit that meets several. */
  private enum Condition {
    MUTE,
    FAILING,
    PLANNED,
    DARK,
    SLOW
  }

  private record Spell(Condition condition, List<String> switches, long fromMs, long untilMs) {}

  private final List<Spell> spells = new ArrayList<>();
  private final Map<String, List<Spell>> spellsByTenant = new HashMap<>();

  /** However small the fabric, half of its leaves stay sound. */
  FaultyFleet(long lengthMs, Clos clos, FaultSchedule faults, RandomGenerator random) {
    List<String> leaves = clos.leaves().stream().map(Clos.Node::id).toList();
    var spare = new ArrayDeque<>(Draw.some(leaves, leaves.size() / 2, random));

    var dark = new ArrayList<>(take(spare, 0.005 * leaves.size()));
    Clos.Node leaf = Draw.one(clos.leaves(), random);
    dark.add(clos.spine(leaf.group(), clos.anyLane(leaf, random).plane()).id());
    add(faults, "rebootSwitches", new Spell(Condition.DARK, dark, 0, lengthMs));

    List<String> mute = take(spare, 0.001 * leaves.size());
    add(faults, "killAgents", new Spell(Condition.MUTE, mute, 0, lengthMs));

    List<String> slow = take(spare, 0.0025 * leaves.size());
    add(faults, "slowControl", new Spell(Condition.SLOW, slow, 0, lengthMs));

    List<String> flapping = take(spare, 0.0025 * leaves.size());
    for (long atMs = FLAP_MS; atMs < lengthMs; atMs += 2 * FLAP_MS) {
      add(faults, "rebootSwitches", new Spell(Condition.FAILING, flapping, atMs, atMs + FLAP_MS));
    }
    for (long atMs = 0; atMs < lengthMs; atMs += REBOOT_MS) {
      List<String> turn = take(spare, 0.005 * leaves.size());
      long untilMs = Math.min(lengthMs, atMs + REBOOT_MS);
      add(faults, "rebootSwitches", new Spell(Condition.PLANNED, turn, atMs, untilMs));
      spare.addAll(turn);
    }
  }

  /** Whether none of the switches that the tenant may use is ever out of order. */
  boolean spares(Tenant tenant) {
    return spellsOf(tenant).isEmpty();
  }

  boolean affects(Commit commit) {
    return conditionMetBy(commit).isPresent();
  }

  /** The commit with the class, the expectation and the time that the faults call for. */
  Commit judged(Commit commit) {
    return conditionMetBy(commit).map(condition -> beside(condition, commit)).orElse(commit);
  }

  private static Commit beside(Condition condition, Commit commit) {
    String label =
        String.join(
            "-", CommitLine.AFFECTED, condition.name().toLowerCase(Locale.ROOT), commit.label());
    return new Commit(
        commit.atMs(),
        commit.tenant(),
        label,
        condition == Condition.MUTE ? Expectation.EITHER : Expectation.COMMIT,
        commit.content(),
        condition == Condition.FAILING ? Map.of("timeoutMs", PATIENCE_MS) : Map.of());
  }

  private Optional<Condition> conditionMetBy(Commit commit) {
    long atMs = commit.atMs();
    return spellsOf(commit.tenant()).stream()
        .filter(spell -> spell.fromMs() - BEFORE_MS <= atMs && atMs <= spell.untilMs() + AFTER_MS)
        .map(
            spell ->
                spell.condition() == Condition.DARK && atMs < spell.fromMs() + DARK_AFTER_MS
                    ? Condition.FAILING
                    : spell.condition())
        .min(Comparator.naturalOrder());
  }

  private List<Spell> spellsOf(Tenant tenant) {
    return spellsByTenant.computeIfAbsent(
        tenant.name(),
        _ -> {
          Set<String> used = tenant.switches();
          return spells.stream()
              .filter(one -> !Collections.disjoint(used, one.switches()))
              .toList();
        });
  }

  private void add(FaultSchedule faults, String verb, Spell spell) {
    if (spell.switches().isEmpty()) {
      return;
    }
    spells.add(spell);
    var fields = new HashMap<String, Object>();
    fields.put("switches", spell.switches());
    fields.put("forMs", spell.untilMs() - spell.fromMs());
    if (spell.condition() == Condition.SLOW) {
      fields.put("delayMs", SLOW_MS);
    } else if (spell.condition() == Condition.PLANNED) {
      fields.put("planned", true);
    }
    faults.add(spell.fromMs(), verb, fields);
  }

  /** About so many, and at least one while any is left. */
  private static List<String> take(Deque<String> spare, double count) {
    var taken = new ArrayList<String>();
    while (!spare.isEmpty() && taken.size() < Math.max(1, Math.round(count))) {
      taken.add(spare.removeFirst());
    }
    return taken;
  }
}
