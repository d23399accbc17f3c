package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.policy.Action;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.RouteWalks;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.cluster.Costs;
import dev.hitless.simulation.cluster.SwitchNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Conversation;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Holds the underlay to its promises while nothing is broken that would excuse it. */
record UnderlayTrial(
    Cluster cluster,
    Referee referee,
    Operators operators,
    Administrator administrator,
    Settling settling) {
  /** A link that has failed often is held back for 64 s. */
  private static final long LONGEST_HOLD_MICROS = 70 * SECOND;

  void playFirstUse() {
    playFirstUse(() -> dice().between(0, 8) * MILLISECOND);
  }

  void playRareSteps(Finale finale) {
    for (int race = 0; race < 5; race++) {
      playFirstUse(() -> dice().between(0, 2_000));
    }
    awaitAllPaths();
    drainLinksWhoseEndsHearFirst();
    new CarriedVersions(finale, cluster).changeOnlyTheTarget();
    new CarriedVersions(finale, cluster).stallUntilRoutedAround();
    flapALink();
  }

  /** The first commit that needs the underlay is not committed before its route works. */
  private void playFirstUse(LongSupplier headStartMicros) {
    settling.await("before the underlay's trial");
    List<SwitchId> ends = dice().shuffled(cluster.scenario().switchIds());
    SwitchId from = ends.getFirst();
    SwitchId to = ends.getLast();
    SwitchLabels labels = cabling().labelled(SwitchLabels.NONE).labels();
    var rule =
        new Rule(2, Match.ALL, new Action.Towards(to, labels.of(to), Action.Output.KEEP_DSCP));
    TenantHistory tenant = referee.histories().getFirst();
    cluster.site(ends.get(1)).frozen().lastFor(dice().oneOf(0, 1) * SECOND);
    Conversation commit =
        operators.submit(tenant, Amendment.putting(List.of(new Item(from, rule))), Stage.COMMITTED);
    engine().runUntil(() -> commit.answer().isPresent(), 20 * SECOND);
    require(
        commit.answer().filter(answer -> answer.hasCommitted()).isPresent(),
        "the first commit got " + commit.answer());
    require(walks().walk(from, to).isPresent(), "a rule was committed before its route worked");
    operators.submit(tenant, Amendment.replacingWith(List.of()), Stage.COLLECTED);
    settling.await("after the first use of the underlay");
    raceForTheLastPath(tenant, new Item(from, rule), to, headStartMicros);
  }

  /** Of a commit and an edit that takes its only path, at most one is made. */
  private void raceForTheLastPath(
      TenantHistory tenant, Item rule, SwitchId to, LongSupplier headStartMicros) {
    Conversation commit =
        operators.submit(tenant, Amendment.putting(List.of(rule)), Stage.COMMITTED);
    engine().runFor(headStartMicros.getAsLong());
    administrator.unlink(to);
    engine().runUntil(() -> commit.answer().isPresent(), SECOND);
    // An edit may wait 2 s for old versions.
    engine().runFor(3 * SECOND);
    require(
        commit.answer().filter(answer -> answer.hasCommitted()).isEmpty()
            || !referee.ledger().fabric().require(to).links().isEmpty(),
        "a rule was committed, and its last path was removed");
    administrator.putWholeFabric();
    operators.submit(tenant, Amendment.replacingWith(List.of()), Stage.COLLECTED);
    settling.await("after the race for a last path");
  }

  void awaitAllPaths() {
    require(
        runUntil(() -> allPaths().allMatch(Optional::isPresent), 20 * SECOND),
        "some switch has no way to another after the storm");
  }

  void playChanges(Finale finale) {
    awaitAllPaths();
    engine().runFor(5 * SECOND);
    // After a storm, routes may yet return to a link that has flapped.
    if (cluster.scenario().isCalm()) {
      replaceEveryProcess();
    }
    drainLinksWhoseEndsHearFirst();
    if (dice().percent(60)) {
      new CarriedVersions(finale, cluster).play();
    }
    switch (dice().between(0, 4)) {
      case 0 -> cutALink();
      case 1 -> flapALink();
      case 2 -> returnBlank(dice().oneOf(cluster.sites()));

      default -> drainInTurn();
    }
    settling.await("after the underlay's trial");
    awaitAllPaths();
    returnBlank(dice().oneOf(cluster.sites()));
  }

  /** Switches answer slowly, and controllers and agents restart, while every frame must arrive. */
  private void drainInTurn() {
    for (int turn = 0; turn < 3; turn++) {
      FabricSpec.Builder next = FabricSpecs.write(cabling()).toBuilder();
      next.getLinksBuilderList().forEach(link -> link.setDraining(dice().percent(30)));
      next.getSwitchesBuilderList().forEach(each -> each.setDraining(dice().percent(15)));
      administrator.insistOn(next.build());
      cluster
          .sites()
          .forEach(switchNode -> switchNode.frozen().lastFor(dice().between(0, 150) * MILLISECOND));
      engine().after(dice().between(0, 200) * MILLISECOND, this::restartSomething);
      requireNoLossFor(1_500 * MILLISECOND);
    }
    administrator.putWholeFabric();
  }

  /** New agents read the routes back, and a new owner of shard 0 finds them right. */
  private void replaceEveryProcess() {
    cluster.costs().take();
    cluster.sites().forEach(SwitchNode::startAgent);
    engine().runFor(2 * SECOND);
    ControllerNode keeper = cluster.controller(referee.ledger().ownership().owners().getFirst());
    keeper.crash();
    keeper.start();
    engine().runFor(5 * SECOND);
    settling.await("after all agents and a controller were replaced");
    long written = cluster.costs().take().getOrDefault(Costs.Kind.FLOW_MODS, 0L);
    require(written == 0, "new agents and a takeover wrote " + written + " entries");
  }

  /**
   * An end that turns frames away from its link sends them to switches that still send them back.
   */
  private void drainLinksWhoseEndsHearFirst() {
    for (int turn = 0; turn < 4; turn++) {
      FabricSpec.Builder next = FabricSpecs.write(cabling()).toBuilder();
      var link = dice().oneOf(next.getLinksBuilderList()).setDraining(true);
      var ends =
          Stream.of(link.getA(), link.getB()).map(end -> FabricSpecs.port(end).switchId()).toList();
      cluster.sites().stream()
          .filter(switchNode -> !ends.contains(switchNode.id()))
          .forEach(switchNode -> switchNode.frozen().lastFor(300 * MILLISECOND));
      administrator.insistOn(next.build());
      requireNoLossFor(400 * MILLISECOND);
    }
    administrator.putWholeFabric();
    requireNoLossFor(SECOND);
  }

  private void requireNoLossFor(long micros) {
    long untilMicros = engine().nowMicros() + micros;
    while (engine().nowMicros() < untilMicros) {
      require(allPaths().allMatch(Optional::isPresent), "a frame was lost in a drain");
      engine().runFor(15 * MILLISECOND);
    }
    settling.await("after a drain");
  }

  /** Its BFD sessions come up at once, and no controller is there to turn the routes away. */
  private void returnBlank(SwitchNode switchNode) {
    List<Port> entrances =
        cabling().require(switchNode.id()).links().values().stream()
            .map(Fabric.LinkEnd::peer)
            .filter(
                end ->
                    cabling().require(end.switchId()).links().values().stream()
                        .anyMatch(link -> !link.peer().switchId().equals(switchNode.id())))
            .filter(this::isChosen)
            .toList();
    cluster.members().forEach(ControllerNode::crash);
    switchNode.loseDisk().reboot();
    for (boolean isDown : List.of(true, false)) {
      switchNode.tellNeighboursOfBfd(isDown);
      engine().runFor(SECOND / 4);
    }
    if (dice().percent(50)) {
      cluster.sites().forEach(SwitchNode::killAgents);
    }
    engine().runFor(SECOND);
    require(
        entrances.stream().noneMatch(this::isChosen),
        switchNode + " has no routes, and is sent frames");
    cluster.members().forEach(ControllerNode::start);
    settling.await("after " + switchNode + " came back blank");
    require(
        runUntil(() -> entrances.stream().allMatch(this::isChosen), LONGEST_HOLD_MICROS),
        switchNode + " has its routes, and is still avoided");
  }

  private boolean isChosen(Port end) {
    return cluster.site(end.switchId()).flows().stream()
        .flatMap(flow -> flow.actions().stream())
        .anyMatch(
            action ->
                action instanceof FlowAction.ChooseLive(List<Integer> ports, _, _)
                    && ports.contains(end.number()));
  }

  private void restartSomething() {
    if (dice().percent(30)) {
      ControllerNode controller = dice().oneOf(cluster.members());
      controller.crash();
      controller.start();
    } else if (dice().percent(50)) {
      dice().oneOf(cluster.sites()).killAgents();
    }
  }

  private void cutALink() {
    spareLink()
        .ifPresent(
            end -> {
              cluster.site(end.switchId()).unplugCable(end.number(), 6 * SECOND);
              require(
                  runUntil(() -> allPaths().allMatch(Optional::isPresent), 5 * SECOND),
                  "no way was found around " + end);
              engine().runFor(6 * SECOND);
            });
  }

  /** Once it has failed a few times, it may go on doing so without any route leading over it. */
  private void flapALink() {
    spareLink()
        .ifPresent(
            end -> {
              Port peer =
                  Objects.requireNonNull(
                          cabling().require(end.switchId()).links().get(end.number()))
                      .peer();
              engine().runFor(LONGEST_HOLD_MICROS);
              for (int flap = 0; flap < 6; flap++) {
                cluster.site(end.switchId()).unplugCable(end.number(), SECOND / 2);
                engine().runFor(4 * SECOND);
                require(
                    flap < 3
                        || allPaths()
                            .allMatch(
                                path ->
                                    path.filter(
                                            ports -> !ports.contains(end) && !ports.contains(peer))
                                        .isPresent()),
                    "frames don't go around " + end + ", which flaps");
              }
            });
  }

  /** One without which the fabric is still in one piece. */
  private Optional<Port> spareLink() {
    List<Port> ends =
        FabricSpecs.write(cabling()).getLinksList().stream()
            .map(link -> FabricSpecs.port(link.getA()))
            .toList();
    return dice().shuffled(ends).stream()
        .filter(end -> isConnected(cabling().toBuilder().unlink(end).build()))
        .findFirst();
  }

  private boolean isConnected(Fabric fabric) {
    var seen = new HashSet<>(Set.of(cluster.scenario().switchIds().getFirst()));
    for (var next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
      fabric.require(next.remove()).links().values().stream()
          .map(link -> link.peer().switchId())
          .filter(seen::add)
          .forEach(next::add);
    }
    return seen.size() == fabric.switches().size();
  }

  private Stream<Optional<List<Port>>> allPaths() {
    List<SwitchId> ids = cluster.scenario().switchIds();
    return ids.stream()
        .flatMap(
            from -> ids.stream().filter(to -> !to.equals(from)).map(to -> walks().walk(from, to)));
  }

  private boolean runUntil(BooleanSupplier condition, long limitMicros) {
    for (long left = limitMicros; !condition.getAsBoolean(); left -= SECOND / 4) {
      engine().runFor(SECOND / 4);
      if (left <= SECOND / 4) {
        return false;
      }
    }
    return true;
  }

  private static void require(boolean holds, String otherwise) {
    Check.UNDERLAY_CARRIES.require(holds, () -> otherwise);
  }

  private RouteWalks walks() {
    return new RouteWalks(cluster, referee.ledger().fabric().labels());
  }

  private Fabric cabling() {
    return cluster.scenario().cabling();
  }

  private Engine engine() {
    return cluster.engine();
  }

  private Dice dice() {
    return engine().dice();
  }
}
