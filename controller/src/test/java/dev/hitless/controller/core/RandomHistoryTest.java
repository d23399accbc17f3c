package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.ledger.state.Archive;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.apply.TenantState;
import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random files, edits, blocks, windows, rollbacks and deletions, on a short history and full
 * tables. A model says what each must come to, and for what reasons it may be refused.
 */
class RandomHistoryTest extends TwoLeaves {
  private static final int STEPS = 70;
  private static final int MACHINES = 8;
  private static final int WINDOW_MS = 40_000;
  private static final Rule BLOCK = new Rule(3_000, Match.ALL, Action.DROP);
  private static final Rule BY_HAND = dropping(1_999, "203.0.113.0/24");
  private static final List<String> RULES =
      List.of("from: web, to: db", "from: db, to: web", "from: web, to: web", "from: any, to: any");

  /** What the tenant is at one version. */
  private static final class Model {
    /** Empty if it has no file. */
    String rule = "";

    /** For a deleted tenant, those of its last file. */
    SortedMap<Integer, SwitchId> machines = new TreeMap<>();

    boolean hasBlock;
    boolean hasRuleByHand;

    /** The machines that have been on the switch of the block while it stood. */
    SortedSet<Integer> covered = new TreeSet<>();

    Model copy() {
      var copy = new Model();
      copy.rule = rule;
      copy.machines = new TreeMap<>(machines);
      copy.hasBlock = hasBlock;
      copy.hasRuleByHand = hasRuleByHand;
      copy.covered = new TreeSet<>(covered);
      return copy;
    }
  }

  private final NavigableMap<Integer, Model> versions = new TreeMap<>(Map.of(0, new Model()));
  private final NavigableMap<Integer, Integer> editedAt = new TreeMap<>();
  private final List<String> steps = new ArrayList<>();
  private Random random = new Random(0);

  /** The version that awaits confirmation, or 0. */
  private int unconfirmed;

  private long windowEndMs;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachCommitComesToWhatTheModelSays(int seed) {
    random = new Random(31L * seed * seed + seed);
    start(120, Archive.USUAL_RETENTION.toBuilder().setHistoryBytes(seed % 2 == 0 ? 1 : 20_000));
    for (int step = 0; step < STEPS; step++) {
      if (unconfirmed != 0 && (random.nextInt(6) == 0 || bench.nowMs() > windowEndMs - 22_000)) {
        letTheWindowEnd();
      }
      int choice = now().rule.isEmpty() ? 9 + random.nextInt(9) : random.nextInt(24);
      if (unconfirmed != 0 && random.nextBoolean()) {
        choice = 0;
      }
      switch (choice) {
        case 0, 1, 2, 3, 4, 5, 6, 7 -> editAMachine();
        case 8, 18 -> toggleTheBlock();
        case 9, 10, 11, 12, 13 -> applyAFile();
        case 14, 15, 16, 17 -> rollBack();
        case 19 -> toggleTheRuleByHand();
        case 20 -> delete();
        case 21 -> restart();
        default -> crowd();
      }
    }
    assertThat(versions).hasSizeGreaterThan(STEPS / 10);
  }

  private Model now() {
    return versions.lastEntry().getValue();
  }

  private void editAMachine() {
    int number = 1 + random.nextInt(MACHINES);
    Model next = now().copy();
    String value = "null";
    if (random.nextInt(4) == 0) {
      next.machines.remove(number);
    } else {
      SwitchId on = random.nextBoolean() ? FAR : Bench.LEAF;
      next.machines.put(number, on);
      value = machine(number, on);
    }
    Model before = unconfirmed == 0 ? now() : versions.lowerEntry(unconfirmed).getValue();
    boolean mayConflict =
        now().rule.isEmpty()
            || now().hasRuleByHand
            || before.rule.isEmpty()
            || before.hasRuleByHand;
    Call.Builder edit = edit("vm-" + number, value);
    if (attempt(edit.getCompile().getEdit(), edit, next, mayConflict)) {
      editedAt.put(versions.lastKey(), number);
    }
  }

  private void applyAFile() {
    Model next = now().rule.isEmpty() ? new Model() : now().copy();
    next.rule = RULES.get(random.nextInt(RULES.size()));
    String text = FILE.replace(RULES.getFirst(), next.rule);
    if (!now().rule.isEmpty() && random.nextBoolean()) {
      text = CopyMark.addTo(presentFile(), presentFile(), requests).replace(now().rule, next.rule);
      text = random.nextBoolean() ? text : text.replaceAll("#.*", "");
    }
    text = random.nextInt(4) == 0 ? text.replace("ports: 443", "ports: &https 443") : text;
    boolean mayRepeatTheUnconfirmed = unconfirmed != 0 && next.rule.equals(now().rule);
    confirming(text, file(text), next, now().hasRuleByHand || mayRepeatTheUnconfirmed);
  }

  private void toggleTheBlock() {
    Model next = now().copy();
    next.hasBlock ^= true;
    next.covered.clear();
    confirming(
        "the block", next.hasBlock ? putting(FAR, BLOCK) : deleting(FAR, BLOCK), next, false);
  }

  private void toggleTheRuleByHand() {
    Model next = now().copy();
    next.hasRuleByHand ^= true;
    confirming(
        "the rule by hand",
        next.hasRuleByHand ? putting(Bench.LEAF, BY_HAND) : deleting(Bench.LEAF, BY_HAND),
        next,
        false);
  }

  private void delete() {
    var next = new Model();
    next.machines = now().machines;
    confirming("a deletion", deletion(), next, false);
  }

  private void rollBack() {
    int target = versions.lastKey() - random.nextInt(6);
    if (target < 1 || bench.ledger().archive().policyAt(shop(), new Version(target)).isEmpty()) {
      return;
    }
    Model then = versions.floorEntry(target).getValue();
    boolean keepsMachines = !editedAt.tailMap(target, false).isEmpty();
    confirming(
        "back to " + target,
        rollbackTo(target),
        goingBack(target, target),
        keepsMachines && (then.rule.isEmpty() || then.hasRuleByHand));
  }

  /** That version, with what edits have done after the other. */
  private Model goingBack(int target, int editsAfter) {
    Model next = versions.floorEntry(target).getValue().copy();
    if (next.rule.isEmpty()) {
      next.machines = now().machines;
      return next;
    }
    for (int number : editedAt.tailMap(editsAfter, false).values()) {
      next.machines.compute(number, (_, _) -> now().machines.get(number));
      if (next.hasBlock && now().covered.contains(number)) {
        next.covered.add(number);
      }
    }
    return next;
  }

  private void letTheWindowEnd() {
    steps.add("the window ends");
    Model next = goingBack(unconfirmed - 1, unconfirmed);
    awaitRollback(WINDOW_MS);
    assertThat(bench.nowMs()).isGreaterThanOrEqualTo(windowEndMs);
    unconfirmed = 0;
    expect(next);
  }

  private void restart() {
    steps.add("a restart");
    var reserved = shop().reserved();
    bench.restartAll(0);
    bench.run(3_000);
    assertThat(shop().reserved()).isEqualTo(reserved);
  }

  private void crowd() {
    steps.add("the other tenant");
    if (random.nextBoolean()) {
      fill(random.nextBoolean() ? FAR : Bench.LEAF);
    } else {
      makeRoom();
    }
  }

  /** A commit that ends any window, and may open one. */
  private void confirming(String what, Call.Builder call, Model next, boolean mayConflict) {
    boolean hasWindow = random.nextInt(3) == 0;
    long sentMs = bench.nowMs();
    call.setConfirmWithinMs(hasWindow ? WINDOW_MS : 0).setConfirmsUpTo(-1);
    if (attempt(what + (hasWindow ? ", with a window" : ""), call, next, mayConflict)) {
      unconfirmed = hasWindow ? versions.lastKey() : 0;
      windowEndMs = sentMs + WINDOW_MS;
    }
  }

  private boolean attempt(String what, Call.Builder call, Model next, boolean mayConflict) {
    Answer answer = send(call.setTimeoutMs(2_000));
    Refusal refusal = answer.getRefused();
    steps.add(
        "%s: %s"
            .formatted(
                what,
                answer.hasCommitted() ? "version " + shop().version() : refusal.getMessage()));
    if (answer.hasCommitted()) {
      expect(next);
    } else {
      assertThat(
              refusal.getReason() == Refusal.Reason.TABLE_FULL
                  || refusal.getReason() == Refusal.Reason.TIMED_OUT
                  || (mayConflict && refusal.getMessage().matches(".*(network file|same file).*")))
          .as(this::story)
          .isTrue();
    }
    return answer.hasCommitted();
  }

  private void expect(Model next) {
    versions.put(shop().version().value(), next);
    Policy policy = shop().committed();
    if (next.rule.isEmpty()) {
      assertThat(policy.switches()).as(this::story).isEmpty();
      return;
    }
    var machines = new TreeMap<Integer, SwitchId>();
    policy
        .edges()
        .forEach(on -> policy.sliceOn(on).attachments().forEach(at -> machines.put(at.port(), on)));
    assertThat(machines.remove(999)).as(this::story).isEqualTo(Bench.LEAF);
    assertThat(machines).as(this::story).isEqualTo(next.machines);
    assertThat(presentFile()).as(this::story).contains(next.rule);
    assertThat(policy.sliceOn(FAR).contains(BLOCK)).as(this::story).isEqualTo(next.hasBlock);
    assertThat(policy.sliceOn(Bench.LEAF).contains(BY_HAND))
        .as(this::story)
        .isEqualTo(next.hasRuleByHand);
    assertThat(
            CompiledPolicies.comeFrom(
                presentFile(), policy, TenantState.NEW, bench.ledger().fabric(), Set.of()))
        .as(this::story)
        .isEqualTo(!next.hasRuleByHand);
    machines.forEach(
        (number, on) -> {
          if (next.hasBlock && on.equals(FAR)) {
            next.covered.add(number);
          }
          assertThat(isBlocked(number, on) || !next.covered.contains(number))
              .as(this::story)
              .isTrue();
        });
  }

  private String presentFile() {
    return TenantFiles.fileAt(shop(), bench.ledger().archive(), shop().version()).text();
  }

  private String story() {
    return String.join("\n", steps).replace("%", "%%");
  }
}
