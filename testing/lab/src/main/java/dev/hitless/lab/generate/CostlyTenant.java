package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.lab.workload.CommitLine;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A tenant with one route, which sends the costliest legal requests in rounds: a dry run of a large
 * ACL, another such ACL for real, one that can't fit, and a rollback to its first version. An ACL
 * has one priority, denials and permits, and up to 2,125 masks.
 */
final class CostlyTenant {
  private static final int MIN_RULES = 2_000;
  private static final int MAX_RULES = 100_000;
  private static final int TIMEOUT_MS = 60_000;
  private static final int FIRST_BLOCK = 0xAC00_0000;
  private static final int BLOCKS = 256;

  /** The one in force, one on its way in, and one that is not yet collected. */
  private static final int ACLS_AT_ONCE = 3;

  private final OrdinaryTenant tenant;
  private final Route route;
  private final Room room;
  private final int aclRules;
  private final List<Commit> commits = new ArrayList<>();
  private final List<Request> dryRuns = new ArrayList<>();

  CostlyTenant(
      Recipe recipe,
      Clos clos,
      Population population,
      Operators operators,
      Room room,
      RandomGenerator random) {
    this.room = room;
    tenant = population.draw("costly", 0, Draw.one(clos.leaves(), random));
    route = tenant.between(tenant.sites().getFirst(), tenant.visitor(), 0, random);
    aclRules = Math.min(MAX_RULES, recipe.scaled(10 * MAX_RULES, MIN_RULES));
    room.addLoad(firstPolicy().put());
    room.allowFor(route.from().leaf().id(), ACLS_AT_ONCE * (aclRules + 1));
    operators.watch(tenant, List.of(route.probe(), route.deniedProbe()));
  }

  Change firstPolicy() {
    return policyWith(List.of());
  }

  List<String> switches() {
    return route.path().stream().map(Clos.Node::id).toList();
  }

  List<Commit> commits() {
    return commits;
  }

  List<Request> dryRuns() {
    return dryRuns;
  }

  void addRound(long fromMs, long lengthMs) {
    long gapMs = lengthMs / 4;
    long atMs = fromMs + gapMs / 4;
    Clos.Node near = route.from().leaf();
    Clos.Node far = route.to().leaf();
    var patient = Map.of("timeoutMs", TIMEOUT_MS);
    dryRuns.add(
        new Request.DryRun(
            atMs, CommitLine.COSTLY + "-dry-run", () -> withAcl(near, aclRules, atMs)));
    add(atMs + gapMs, "acl", Expectation.COMMIT, patient, () -> withAcl(near, aclRules, atMs + 1));
    add(
        atMs + 2 * gapMs,
        "overflow",
        Expectation.REFUSE,
        patient,
        () -> withAcl(far, Math.max(aclRules, room.capacity(far.id())), atMs + 2));
    add(
        atMs + 3 * gapMs,
        "rollback",
        Expectation.COMMIT,
        Map.of("timeoutMs", TIMEOUT_MS, "rollbackTo", 1),
        this::firstPolicy);
  }

  private void add(
      long atMs,
      String kind,
      Expectation expectation,
      Map<String, Integer> options,
      Supplier<Change> change) {
    commits.add(
        new Commit(
            atMs,
            tenant,
            CommitLine.COSTLY + "-" + kind,
            expectation,
            new Commit.Rules(change),
            options));
  }

  /**
   * One /16 of destinations in ten is permitted and the others are denied, so none is ambiguous.
   */
  private Change withAcl(Clos.Node leaf, int rules, long seed) {
    var random = new SplittableRandom(tenant.seed() + seed);
    Action permit =
        Action.deliver((leaf.equals(route.from().leaf()) ? route.from() : route.to()).attachment());
    Set<Entry> acl = new LinkedHashSet<>(route.denials(leaf, 0, 1));
    while (acl.size() < rules) {
      int block = random.nextInt(BLOCKS);
      Action action = block % 10 == 0 ? permit : Action.DROP;
      acl.add(new Rule(leaf.id(), route.priority() + 10, match(block, random), action));
    }
    return policyWith(List.copyOf(acl));
  }

  private static Match match(int block, RandomGenerator random) {
    int service = random.nextInt(5);
    return new Match(
        Match.ANY,
        prefix(random.nextInt(), random.nextInt(8, 33)),
        prefix(FIRST_BLOCK + (block << 16) + random.nextInt(1 << 16), random.nextInt(16, 33)),
        service == 0 ? Match.ANY : Route.TCP,
        service >= 3 ? random.nextInt(1, 65_536) : Match.ANY,
        service == 2 || service == 4 ? random.nextInt(1, 1_024) : Match.ANY,
        Match.ANY);
  }

  private static Prefix prefix(int address, int length) {
    return new Prefix(address & -1 << (32 - length), length);
  }

  private Change policyWith(List<Entry> acl) {
    var entries = new ArrayList<>(Feature.joined(route.rules(Action.NONE), acl));
    entries.addAll(List.of(route.from().attachment(), route.to().attachment()));
    return new Change(tenant.name(), true, entries, List.of());
  }
}
