package dev.hitless.cli.admin;

import dev.hitless.cli.admin.ClusterSnapshot.Node;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Release;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.UpgradeLease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Restarts the controllers and the hubs one by one, and then the agents in growing batches. Before
 * and after each step the whole cluster must be well. What is left to do is whatever doesn't run
 * the release yet, and what the {@link UpgradeNotes} say, so after a stop it can simply be run
 * again.
 *
 * <p>A controller whose machine is lost is left out, if the others can restart without it.
 */
final class RollingUpgrade {
  private static final long ASKING_PERIOD_MS = 250;
  private static final long PROGRESS_PERIOD_MS = 10_000;
  private static final long RETURN_PATIENCE_MS = 10_000;
  private static final int SHOWN_TROUBLES = 5;

  /** The cluster, the operator's commands, the terminal and the clock. */
  interface Outside {
    /** Empty if no controller answers. */
    Optional<ClusterSnapshot> look(boolean withSwitches);

    /** Returns the start ids that were last left as due. Throws if another run has the lease. */
    List<Integer> lease(UpgradeLease.Builder wanted);

    /** Returns what went wrong. */
    List<String> run(String command, List<String> names);

    void say(String progress);

    long nowMs();

    void sleep(long ms) throws InterruptedException;
  }

  /**
   * The controllers, the hubs or the agents, as they were first heard, and those that were
   * restarted.
   */
  private final class Group {
    final Function<ClusterSnapshot, List<Node>> in;
    final String command;
    final Map<String, Node> atStart = new HashMap<>();
    final Set<String> restarted = new HashSet<>();
    final Set<String> lost = new HashSet<>();
    final List<String> due = new ArrayList<>();

    Group(Function<ClusterSnapshot, List<Node>> in, String command) {
      this.in = in;
      this.command = command;
      hear(start);
    }

    void hear(ClusterSnapshot now) {
      for (Node node : in.apply(now)) {
        if (isUnheard(node.name())) {
          atStart.put(node.name(), node);
          if (!command.isBlank() && !node.release().isEmpty() && isDue(node)) {
            due.add(node.name());
            notes.addDue(node);
          } else if (!command.isBlank() && restartsAll()) {
            notes.addDueByName(node);
          }
        }
      }
    }

    boolean isUnheard(String name) {
      Node first = atStart.get(name);
      return !restarted.contains(name) && (first == null || first.release().isEmpty());
    }

    /** The names of those that are not known to be as they should. */
    Stream<String> left(ClusterSnapshot now) {
      return in.apply(now).stream()
          .filter(
              node ->
                  !node.release().equals(options.release)
                      || (notes.isDue(node) && !restarted.contains(node.name())))
          .map(Node::name);
    }

    List<String> troubles(ClusterSnapshot now) {
      return in.apply(now).stream()
          .filter(node -> !lost.contains(node.name()) || !node.release().isEmpty())
          .flatMap(node -> trouble(node).map(why -> node.name() + " " + why).stream())
          .toList();
    }

    private Optional<String> trouble(Node node) {
      Node old = atStart.get(node.name());
      if (this == agents && (old == null || old.trouble().isPresent())) {
        return Optional.empty();
      }
      if (old == null || node.trouble().isPresent() || !restarted.contains(node.name())) {
        return node.trouble();
      }
      if (!node.release().equals(options.release)) {
        return Optional.of("runs release " + node.release());
      }
      boolean isNewStart = node.startId() != 0 && node.startId() != old.startId();
      return Optional.of("has not restarted")
          .filter(_ -> old.release().equals(options.release) && !isNewStart);
    }
  }

  private final UpgradeOptions options;
  private final Outside outside;
  private final ClusterSnapshot start;
  private final boolean hasEarlierNotes;
  private final UpgradeNotes notes;
  private final Group controllers;
  private final Group hubs;
  private final Group agents;
  private final KnownAlarms alarms;
  private ClusterSnapshot lastWell;
  private List<String> restartingAgents = List.of();

  private RollingUpgrade(UpgradeOptions options, Outside outside, ClusterSnapshot start) {
    this.options = options;
    this.outside = outside;
    this.start = start;
    lastWell = start;
    alarms = new KnownAlarms(start.answers());
    var asking = UpgradeLease.newBuilder().setKeepDue(true);
    List<Integer> earlier = options.resume || !options.dryRun ? outside.lease(asking) : List.of();
    hasEarlierNotes = !earlier.isEmpty();
    notes = new UpgradeNotes(earlier);
    if (!options.resume) {
      notes.keepOnlyRestartsOf(start.controllers());
    }
    controllers = new Group(ClusterSnapshot::controllers, options.controllerCommand);
    hubs = new Group(now -> now.hubsSince(start), options.hubCommand);
    agents = new Group(ClusterSnapshot::agents, options.agentCommand);
    // An agent's start id also changes when its switch restarts.
    start.agents().stream()
        .filter(node -> node.release().equals(options.release) && agents.due.contains(node.name()))
        .forEach(notes::addDueByName);
    options.without.forEach(notes::endRestart);
  }

  /** Returns the cluster as it leaves it, or throws why it has stopped. */
  static ClusterSnapshot run(UpgradeOptions options, Outside outside, ClusterSnapshot start)
      throws InterruptedException {
    return new RollingUpgrade(options, outside, start).run();
  }

  private ClusterSnapshot run() throws InterruptedException {
    stopFor(reasonsNotToBegin());
    outside.say(
        "To restart on release %s: %s and %s."
            .formatted(
                options.release,
                Phrases.count(controllers.due.size(), "controller")
                    + (hubs.due.isEmpty() ? "" : ", " + Phrases.count(hubs.due.size(), "hub")),
                Phrases.count(agents.due.size(), "agent")));
    if (options.dryRun) {
      return start;
    }
    leaseFor(stepMs());
    try {
      return restartAll();
    } finally {
      leaseFor(0);
    }
  }

  private boolean isDue(Node node) {
    return !node.release().equals(options.release) || restartsAll() || notes.isDue(node);
  }

  private boolean restartsAll() {
    return options.all && !options.resume;
  }

  /** A step is a command and a return, each of which may take the time-out. */
  private int stepMs() {
    return (int) Math.min(2L * options.timeoutMs, Duration.ofHours(1).toMillis());
  }

  private void leaseFor(int ms) {
    outside.lease(UpgradeLease.newBuilder().setForMs(ms).addAllDueStartIds(notes.numbers()));
  }

  private ClusterSnapshot restartAll() throws InterruptedException {
    ClusterSnapshot now = restartControllers(awaitWell());
    for (String hub : hubs.due) {
      now = restart(hubs, List.of(hub), "Hubs");
    }
    int count = agents.due.size();
    for (int size = 1;
        agents.restarted.size() < count;
        size = Math.min(2 * size, options.maxBatch)) {
      int done = agents.restarted.size();
      now = restart(agents, agents.due.subList(done, Math.min(count, done + size)), "Agents");
    }
    now = restartControllers(now);
    outside.say(conclusion(now));
    return now;
  }

  /** One that was away becomes due when it is heard. */
  private ClusterSnapshot restartControllers(ClusterSnapshot now) throws InterruptedException {
    controllers.hear(now);
    for (Node next : now.controllers()) {
      if (controllers.due.contains(next.name())
          && !controllers.restarted.contains(next.name())
          && next.trouble().isEmpty()) {
        notes.beginRestart(next.name());
        return restartControllers(restart(controllers, List.of(next.name()), "Controllers"));
      }
    }
    return now;
  }

  private List<String> reasonsNotToBegin() {
    ClusterStatus cluster = start.cluster();
    if (options.dryRun) {
      controllers.lost.addAll(start.dispensableControllers());
    }
    List<String> reasons = options.dryRun ? troubles(start) : new ArrayList<>();
    List<String> down =
        start.agents().stream().filter(each -> each.trouble().isPresent()).map(Node::name).toList();
    if (!down.isEmpty() && !options.skipUnreachable) {
      reasons.add(
          "no agent answers for %s. Mend that, or give --skip-unreachable"
              .formatted(Phrases.some(down)));
    }
    if (options.resume && !hasEarlierNotes) {
      reasons.add("the controllers remember no upgrade to resume. Give --all without --resume");
    }
    List<String> voters =
        cluster.getControllersList().stream()
            .filter(ControllerStatus::getVoter)
            .map(ControllerStatus::getName)
            .toList();
    if (2 * (voters.size() - 1) <= voters.size()
        && voters.stream().anyMatch(controllers.due::contains)) {
      reasons.add(
          "with %s, a restart takes the majority. Add controllers, or restart them by hand"
              .formatted(Phrases.count(voters.size(), "voter")));
    }
    start.loneHubs().stream()
        .filter(hubs.due::contains)
        .forEach(
            hub ->
                reasons.add(
                    hub
                        + " is the only hub of its hall, whose switches a restart would leave mute. Start the other first"));
    if (Release.isTooNewFor(options.release, cluster.getLevel())) {
      reasons.add(
          "release %s needs format level %d, and the cluster is at %d. Upgrade to 0.9.0 and raise the level first, as the changelog says"
              .formatted(options.release, FormatLevel.LOWEST, cluster.getLevel()));
    }
    if (Release.isTooOldFor(options.release, cluster.getLevel())) {
      reasons.add(
          "release %s doesn't understand format level %d, and the level never falls"
              .formatted(options.release, cluster.getLevel()));
    }
    return reasons;
  }

  private ClusterSnapshot restart(Group group, List<String> names, String heading)
      throws InterruptedException {
    long beganMs = outside.nowMs();
    leaseFor(stepMs());
    group.restarted.addAll(names);
    restartingAgents = group == agents ? List.copyOf(names) : List.of();
    outside.say(
        "%s, %d of %d: restarting %s"
            .formatted(
                heading,
                group.due.stream().filter(group.restarted::contains).count(),
                group.due.size(),
                Phrases.some(names)));
    stopFor(outside.run(group.command, names));
    group.atStart.values().stream()
        .filter(node -> names.contains(node.name()))
        .forEach(notes::addDue);
    ClusterSnapshot well = awaitWell();
    outside.say(
        String.format(Locale.ROOT, "  at work after %.1f s", (outside.nowMs() - beganMs) / 1e3));
    return well;
  }

  private ClusterSnapshot awaitWell() throws InterruptedException {
    long beganMs = outside.nowMs();
    long deadlineMs = beganMs + options.timeoutMs;
    long saidMs = outside.nowMs();
    while (true) {
      // Listing the switches asks every agent, so that waits until the controllers are well.
      Optional<ClusterSnapshot> now =
          outside
              .look(false)
              .flatMap(seen -> troubles(seen).isEmpty() ? outside.look(true) : Optional.of(seen));
      List<String> troubles = now.map(this::troubles).orElse(List.of("no controller answers"));
      if (troubles.isEmpty()) {
        now.orElseThrow().controllers().stream()
            .filter(node -> node.trouble().isEmpty())
            .forEach(node -> notes.endRestart(node.name()));
        lastWell = now.orElseThrow();
        return lastWell;
      }
      if (now.isPresent()
          && outside.nowMs() - beganMs >= RETURN_PATIENCE_MS
          && triesAbsent(now.get())) {
        return awaitWell();
      }
      if (outside.nowMs() >= deadlineMs) {
        stopFor(troubles);
      }
      if (outside.nowMs() - saidMs >= PROGRESS_PERIOD_MS) {
        saidMs = outside.nowMs();
        outside.say("  waiting: " + troubles.getFirst());
      }
      outside.sleep(ASKING_PERIOD_MS);
    }
  }

  /**
   * Only a command that fails shows a lost machine. If it succeeds, the controller has to return,
   * since it may be the new release that keeps it down. So must one that an earlier run has
   * stopped. Returns whether there was one to try.
   */
  private boolean triesAbsent(ClusterSnapshot now) {
    var absent = new ArrayList<>(now.dispensableControllers());
    absent.removeAll(controllers.restarted);
    absent.removeAll(controllers.lost);
    for (String name : absent) {
      outside.say(name + " stays unreachable");
      boolean hasCommand = !controllers.command.isBlank();
      List<String> failures =
          hasCommand ? outside.run(controllers.command, List.of(name)) : List.of();
      if (hasCommand && failures.isEmpty()) {
        controllers.restarted.add(name);
        notes.beginRestart(name);
        leaseFor(stepMs());
        outside.say("  restarted it");
      } else if (hasCommand && notes.isRestarting(name)) {
        stopFor(
            List.of(
                failures.getFirst(),
                "%s has not returned from an earlier run's restart, and the next one may not either. If its machine is lost, give --without %s"
                    .formatted(name, name)));
      } else {
        controllers.lost.add(name);
        outside.say("  it can't be restarted, so the upgrade goes on without it");
      }
    }
    return !absent.isEmpty();
  }

  private List<String> troubles(ClusterSnapshot now) {
    ClusterStatus cluster = now.cluster();
    var troubles = new ArrayList<>(controllers.troubles(now));
    troubles.addAll(hubs.troubles(now));
    troubles.addAll(agents.troubles(now));
    if (cluster.getLeader().isEmpty()) {
      troubles.add("there is no leader");
    }
    if (cluster.hasHold()) {
      troubles.add("the cluster is held");
    }
    cluster.getControllersList().stream()
        .filter(each -> each.getCutFromCount() > 0)
        .map(each -> each.getName() + " is cut from " + Phrases.some(each.getCutFromList()))
        .forEach(troubles::add);
    Stream.concat(
            alarms.newIn(now.answers()).stream(),
            KnownAlarms.interfacesLost(lastWell.answers(), now.answers(), restartingAgents)
                .stream())
        .forEach(alarm -> troubles.add("there is a new alarm: " + alarm));
    now.quarantined().stream()
        .filter(id -> !start.quarantined().contains(id))
        .forEach(id -> troubles.add(id + " has been quarantined"));
    return troubles;
  }

  private void stopFor(List<String> troubles) {
    if (troubles.isEmpty()) {
      return;
    }
    boolean hasBegun =
        Stream.of(controllers, hubs, agents).anyMatch(each -> !each.restarted.isEmpty());
    var text = new StringBuilder(hasBegun ? "stopped:" : "refused, and nothing was restarted:");
    troubles.stream().limit(SHOWN_TROUBLES).forEach(each -> text.append("\n  ").append(each));
    if (troubles.size() > SHOWN_TROUBLES) {
      text.append("\n  and ").append(troubles.size() - SHOWN_TROUBLES).append(" more");
    }
    text.append("\nOnce that is mended, run this command again.");
    throw new CommandFailure(hasBegun ? Exit.PARTLY_DONE : Exit.REFUSED, text.toString());
  }

  private String conclusion(ClusterSnapshot now) {
    List<String> left =
        Stream.concat(
                Stream.of(controllers, hubs, agents).flatMap(each -> each.left(now)),
                now.isolatedAndDown())
            .toList();
    if (!left.isEmpty()) {
      return "Not restarted on release %s, or unreachable: %s."
          .formatted(options.release, Phrases.some(left));
    }
    boolean canRise =
        now.cluster().getControllersList().stream()
            .allMatch(each -> each.getLevel() > now.cluster().getLevel());
    return "All run release %s.%s"
        .formatted(
            options.release,
            canRise
                ? " Once you are sure that you won't go back: hitless cluster raise-level"
                : "");
  }
}
