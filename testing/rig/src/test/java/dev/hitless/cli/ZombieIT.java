package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.PATIENCE;
import static dev.hitless.cli.SteppedLab.becoming;
import static dev.hitless.cli.SteppedLab.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.fault.Network;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.relay.Relay;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.OperatorGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Processes that are paused, replaced, and then wake. Their orders are held on the wire meanwhile,
 * so that they arrive when they could do most harm, and the agents' own logs show that they did.
 */
class ZombieIT implements Routes {
  private static final String FENCED = "fenced";
  private static final String UNREACHED = "unreached";
  private static final String FORGETFUL = "forgetful";
  private static final List<String> SWITCHES = List.of(FENCED, UNREACHED, FORGETFUL);

  /** The pause lasts this long at least, because it waits for the successor to give a commit up. */
  private static final int DOOMED_TIMEOUT_MS = 20_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final Map<String, Wire> fromZombie = new HashMap<>();
  private final Map<String, Wire> fromOthers = new HashMap<>();
  private final Map<String, List<String>> detours = new HashMap<>();
  private final List<Relay> relays = new ArrayList<>();
  private SteppedLab lab;
  private Lab processes;
  private Network network;
  private ControllerSite zombie;
  private List<ControllerSite> others;
  private HitlessClient client;

  @BeforeEach
  void giveEveryShardToOneController() throws IOException {
    lab = new SteppedLab(scratch, SWITCHES);
    zombie = lab.site.layout().controllers().getFirst();
    others = lab.site.layout().controllers().subList(1, 3);
    SWITCHES.forEach(this::relayOrdersFor);
    network =
        new Network(
            lab.site, List.of(new Fault.IsolateController(Fault.Target.ALL, Duration.ZERO)));
    processes = lab.start(this);
    client = lab.clientOf(others);
    commit(becoming("moved", 11, List.of(FENCED, FORGETFUL)));
    commit(becoming("doomed", 21, List.of(UNREACHED)));
    for (ControllerSite one : others) {
      until("handover", () -> lab.run("cluster handover " + one.name()).code() == 0);
    }
    until(
        "only the zombie has shards",
        () -> lab.metric(zombie, "shards_owned") == CoreSettings.DEFAULT.shardCount());
    commit(becoming("moved", 12, List.of(FENCED, FORGETFUL)));
    awaitRules(FENCED, 12);
    awaitRules(FORGETFUL, 12);
    until("it is idle", () -> lab.metric(zombie, "switches_unreconciled") == 0);
  }

  @AfterEach
  void stop() {
    lab.close();
    relays.forEach(Relay::close);
    network.close();
  }

  @Test
  void aControllerThatWakesHarmsNoSwitchAndNoRecordAndRejoins() throws IOException {
    letTheZombieAloneSpeakTo(UNREACHED, agentOf(2), agentOf(8));
    long staleEpoch = lab.metric(zombie, "epoch");
    long staleRecords = lab.metric(zombie, "records_stale_total");
    long fenced = lab.metric(zombie, "orders_fenced_total");
    // While the agents hear the others, those would relay the zombie's orders.
    SWITCHES.forEach(id -> wire(fromOthers, id).cut());
    SWITCHES.forEach(id -> wire(fromZombie, id).cut());
    var moved = commitHeldBack(becoming("moved", 13, List.of(FENCED, FORGETFUL)), 2);
    var doomed =
        commitHeldBack(
            becoming("doomed", 22, List.of(UNREACHED)).setTimeoutMs(DOOMED_TIMEOUT_MS), 1);
    long proposedAgain = lab.metric(zombie, "records_proposed_again_total");
    Pid process = lab.site.supervisor().get(zombie.name());
    process.pause();
    network.controllerWire(zombie.name()).cut();
    List.of(FENCED, FORGETFUL).forEach(id -> wire(fromOthers, id).mend());

    others.forEach(this::letTakeShards);
    assertThat(moved.join()).isInstanceOf(Outcome.Committed.class);
    commit(becoming("moved", 14, List.of(FENCED, FORGETFUL)));
    assertThat(doomed.join()).isInstanceOf(Outcome.Refused.class);
    awaitRules(FENCED, 14);
    loseDiskOutOfTheSuccessorsReach();

    deliverAndAwaitRejection(staleEpoch);
    assertThat(lab.prioritiesOn(FENCED)).containsExactly(14);
    // No later epoch has come here, so the write is let in. No packet is stamped with its version.
    wire(fromZombie, UNREACHED).mend();
    awaitRules(UNREACHED, 21, 22);

    process.resume();
    until("it counts the rejection", () -> lab.metric(zombie, "orders_fenced_total") > fenced);
    wire(fromZombie, FENCED).mend();
    until("the agent with no epoch greets it", () -> lab.metric(zombie, "agents_connected") == 3);
    long waited = Math.max(proposedAgain, lab.metric(zombie, "records_proposed_again_total")) + 2;
    until("it keeps proposing", () -> lab.metric(zombie, "records_proposed_again_total") >= waited);
    assertThat(lab.metric(zombie, "epoch")).isEqualTo(staleEpoch);
    assertThat(lab.witnessOf(agentOf(4)))
        .map(line -> line.split(" ", -1)[0])
        .containsExactly("waiting", "serving");
    assertThat(lab.prioritiesOn(FORGETFUL)).containsExactly(14);

    network.controllerWire(zombie.name()).mend();
    until("its record is void", () -> lab.metric(zombie, "records_stale_total") > staleRecords);
    List.of(UNREACHED, FORGETFUL).forEach(id -> wire(fromOthers, id).mend());
    assertAllIsAsCommitted(staleEpoch);
  }

  @Test
  void anAgentThatWakesCannotWriteWhatWaitedForIt() throws IOException {
    wire(fromOthers, FENCED).cut();
    wire(fromZombie, FENCED).cut();
    var held = commitHeldBack(becoming("moved", 13, List.of(FENCED, FORGETFUL)), 2);
    Pid old = lab.site.supervisor().get(agentOf(1));
    old.pause();
    until("it has stopped", old::isPaused);
    wire(fromOthers, FENCED).mend();
    wire(fromZombie, FENCED).mend();
    List<String> before = lab.witnessOf(agentOf(1));

    startLike(agentOf(1), agentOf(4));
    assertThat(held.join()).isInstanceOf(Outcome.Committed.class);
    commit(becoming("moved", 14, List.of(FENCED, FORGETFUL)));
    awaitRules(FENCED, 14);
    old.resume();

    until("the old agent exits", () -> !old.isAlive());
    assertThat(lab.witnessOf(agentOf(1)).stream().skip(before.size())).containsExactly("demoted");
    assertThat(lab.prioritiesOn(FENCED)).containsExactly(14);
    assertThat(lab.witnessOf(agentOf(4))).noneMatch(line -> line.startsWith("repaired"));
  }

  private void assertAllIsAsCommitted(long staleEpoch) throws IOException {
    awaitRules(UNREACHED, 21);
    awaitRules(FORGETFUL, 14);
    assertThat(lab.prioritiesOn(FENCED)).containsExactly(14);
    assertThat(lab.witnessOf(agentOf(4))).doesNotContain("epoch " + staleEpoch);
    until(
        "it rejoins",
        () -> lab.metric(zombie, "epoch") > staleEpoch && lab.metric(zombie, "shards_owned") > 0);
    HitlessClient woken = lab.clientOf(List.of(zombie));
    assertThat(woken.commit(becoming("doomed", 22, List.of(UNREACHED)).build()).join())
        .isInstanceOf(Outcome.Refused.class);
    assertThat(woken.commit(becoming("doomed", 23, List.of(UNREACHED)).build()).join())
        .isInstanceOfSatisfying(
            Outcome.Committed.class, next -> assertThat(next.status().getVersion()).isEqualTo(2));
  }

  /** Returns once the zombie has sent that many prepares for it. */
  private CompletableFuture<Outcome> commitHeldBack(CommitRequest.Builder request, int writes) {
    long enough = lab.metric(zombie, "writes_sent_total") + writes;
    CompletableFuture<Outcome> outcome = client.commit(request.build(), PATIENCE);
    until("it has sent the prepares", () -> lab.metric(zombie, "writes_sent_total") >= enough);
    return outcome;
  }

  /** Cuts the wire again, so that no new stream replaces the one that the answer is on. */
  private void deliverAndAwaitRejection(long staleEpoch) {
    String rejection = "rejected " + staleEpoch + " ";
    wire(fromZombie, FENCED).mend();
    until(
        rejection,
        () -> lab.witnessOf(agentOf(1)).stream().anyMatch(line -> line.startsWith(rejection)));
    wire(fromZombie, FENCED).cut();
  }

  /**
   * It forgets its epoch and its mark, and only the zombie can tell it one. The rules stay, since
   * the zombie can't admit a blank switch without the ledger.
   */
  private void loseDiskOutOfTheSuccessorsReach() {
    List<String> ids = List.of(FORGETFUL);
    wire(fromOthers, FORGETFUL).cut();
    processes.agents().kill(ids);
    processes.agents().emptyDisk(FORGETFUL);
    try (SwitchClient tables = Loops.openflow(processes.switches().openflow(FORGETFUL))) {
      tables.commit(List.of(FlowMod.deleteStrict(MarkEntry.of(Mark.getDefaultInstance())))).join();
    }
    wire(fromZombie, FORGETFUL).mend();
    // So that only rule 8 protects it, and not the want of a second controller's word.
    startLike(agentOf(3), agentOf(4), UnaryOperator.identity(), "--lone-controller");
    until(
        "it waits to be admitted",
        () ->
            Files.exists(lab.site.dir().witnesses().resolve(agentOf(4)))
                && !lab.witnessOf(agentOf(4)).isEmpty());
  }

  /** Without that option, an agent stops obeying a controller that no other vouches for. */
  private void letTheZombieAloneSpeakTo(String switchId, String process, String successor) {
    Pid old = lab.site.supervisor().get(process);
    List<String> all = detourFrom(switchId).orElseThrow();
    startLike(
        process,
        successor,
        word -> word.replace(String.join(",", all), all.getFirst()),
        "--lone-controller");
    until("the old agent exits", () -> !old.isAlive());
    commit(becoming("settling", 31, List.of(switchId)));
    commit(becoming("settling", 32, List.of()));
    awaitRules(switchId, 21);
    until("it is idle", () -> lab.metric(zombie, "switches_unreconciled") == 0);
  }

  private void startLike(String process, String name) {
    startLike(process, name, UnaryOperator.identity());
  }

  private void startLike(
      String process, String name, UnaryOperator<String> edit, String... options) {
    var command =
        Stream.concat(
            lab.site.supervisor().commandOf(process).stream().map(edit), Stream.of(options));
    lab.site.supervisor().start(name, command.map(word -> word.replace(process, name)).toList());
  }

  private void letTakeShards(ControllerSite one) {
    var resume = HandOverRequest.newBuilder().setName(one.name()).setResume(true).build();
    lab.clientOf(List.of(one)).call(OperatorGrpc.getHandOverMethod(), resume, PATIENCE).join();
  }

  private void commit(CommitRequest.Builder request) {
    assertThat(client.commit(request.build(), PATIENCE).join())
        .isInstanceOf(Outcome.Committed.class);
  }

  private void awaitRules(String switchId, Integer... priorities) {
    List<Integer> wanted = List.of(priorities);
    until(switchId + " holds " + wanted, () -> lab.prioritiesOn(switchId).equals(wanted));
  }

  /** The switches' agents are 1 to 3, in order, and the next to start is 4. */
  private static String agentOf(int number) {
    return Role.AGENT.processName(number);
  }

  private static Wire wire(Map<String, Wire> wires, String switchId) {
    return wires.computeIfAbsent(switchId, _ -> new Wire());
  }

  private void relayOrdersFor(String switchId) {
    for (ControllerSite one : lab.site.layout().controllers()) {
      Wire wire = wire(one.equals(zombie) ? fromZombie : fromOthers, switchId);
      relays.add(Relay.from(new InetSocketAddress(one.host(), one.agentPort()), wire));
      String address = Layout.LOOPBACK + ":" + relays.getLast().port();
      detours.computeIfAbsent(switchId, _ -> new ArrayList<>()).add(address);
    }
  }

  @Override
  public Optional<List<String>> detourFrom(String switchId) {
    return Optional.ofNullable(detours.get(switchId));
  }

  @Override
  public String amongControllers(String host, int port) {
    return network.amongControllers(host, port);
  }
}
