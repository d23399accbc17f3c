package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.Outcome;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.process.Role;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.Command;
import dev.hitless.openflow.plane.Feed;
import dev.hitless.openflow.plane.PlaneClient;
import dev.hitless.openflow.plane.PlaneListener;
import dev.hitless.softswitch.host.SwitchProcess;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.Items;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Hardware that is not as the fabric says, judged by real frames, with the bugs that are still
 * open. Each test spoils a part of the lab that the later ones don't use.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KnownCablingBugsIT implements PlaneListener {
  private static final int HOSTS = 5;
  private static final int SERVERS = 6;
  private static final int NOT_FOUND = 3;
  private static final String NOWHERE = "nowhere";

  private final EventLoopGroup loops = Endpoint.newLoops(1, "frames");
  private final Map<Long, CompletableFuture<Trace>> traces = new ConcurrentHashMap<>();
  private Path scratch;
  private SpineLab lab;
  private Lab parts;
  private Endpoint switchProcess;
  private PlaneClient plane;
  private long probes;
  private int refusedTenant;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(scratch);
    parts = lab.parts();
    switchProcess = Endpoint.parse(parts.switches().frames("leaf-1"));
    plane = PlaneClient.connect(loops, switchProcess, this).join();
    plane.subscribe(Set.of(Feed.TRACES)).join();
  }

  @AfterAll
  void stop() {
    loops.shutdownGracefully();
    lab.close();
  }

  @Test
  @Order(1)
  void swappedCablesSendNoPacketToTheWrongHost() {
    Items.Builder policy = sendingUp("leaf-1", 49, 10);
    delivering(policy, "spine-1", 10);
    delivering(policy, "spine-2", 10);
    commit("bank", policy);
    eventually().until(() -> send("leaf-1", 10).equals("spine-1 vlan 10"));
    commit("other", delivering(sendingUp("leaf-1", 50, 9), "spine-2", 9));
    eventually().until(() -> send("leaf-1", 9).equals("spine-2 vlan 9"));
    refusedTenant = commit("refused", delivering(sendingUp("leaf-1", 49, 16), "spine-1", 16));

    cable("leaf-1", 49, "spine-2", 1);
    cable("leaf-1", 50, "spine-1", 1);

    awaitAlarm("leaf-1:49 leads to spine-2:1, and the fabric says spine-1:1");
    assertThat(send("leaf-1", 10)).isEqualTo(NOWHERE);
    assertThat(tryToCommit("bank", Items.newBuilder())).isFalse();
    assertThat(lab.run("switch show leaf-1").out()).contains("closed: leads to spine-2:1");
  }

  /** The cables are still swapped. */
  @Test
  @Order(2)
  void swappedCablesPutNoRefusedCommitIntoEffect() {
    Items.Builder doomed = delivering(Items.newBuilder(), "spine-2", 17);
    doomed.addRulesBuilder().setSwitch("leaf-2").setPriority(1).getActionBuilder().setDrop(true);
    parts.switches().pause(List.of("leaf-2"));
    var outcome = lab.client().commit(request("refused", doomed).setTimeoutMs(5_000).build());
    eventually().until(() -> outcome.isDone() || !lab.rules("spine-2", refusedTenant).isEmpty());
    parts.agents().kill(List.of("spine-2"));
    assertThat(outcome.join()).isInstanceOf(Outcome.Refused.class);
    parts.switches().resume(List.of("leaf-2"));

    tryToCommit("refused", Items.newBuilder());
    String arrival = send("leaf-1", 16);

    lab.revive("spine-2");
    assertThat(arrival).isEqualTo(NOWHERE);
  }

  @Test
  @Order(3)
  void linksOpenByThemselvesOnceTheCablesAreRight() {
    cable("leaf-1", 49, "spine-1", 1);
    cable("leaf-1", 50, "spine-2", 1);

    commit("bank", Items.newBuilder());
    eventually().until(() -> send("leaf-1", 10).equals("spine-1 vlan 10"));
    eventually()
        .until(() -> lab.alarmsOfEach().noneMatch(alarms -> alarms.contains("fabric says")));
  }

  @Test
  @Order(4)
  void aHostOnThePortOfALinkCannotForgeATenantsTag() {
    int tenant = commit("shop", delivering(Items.newBuilder(), "spine-1", 11));
    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "spine-1", 1)).join();
    byte[] plain = frame(11);
    ByteBuffer forged = ByteBuffer.allocate(plain.length - Headers.TAG_BYTES);
    forged.putShort((short) 0x0200).putInt(tenant).putShort((short) 0x0201).putInt(1);
    forged.put(plain, forged.position() + Headers.TAG_BYTES, forged.remaining());

    eventually().until(() -> lab.run("switch show spine-1").out().contains("closed: unproven"));

    assertThat(send("spine-1", 1, forged.array())).isEqualTo(NOWHERE);
  }

  @Test
  @Order(4)
  void theNextAgentClosesALinkThatWasGivenToAHostWhileNoneRan() {
    eventually().until(() -> send("leaf-1", 9).equals("spine-2 vlan 9"));
    parts.agents().kill(List.of("leaf-1"));
    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "leaf-1", 50)).join();

    lab.revive("leaf-1");

    eventually().until(() -> lab.run("switch show leaf-1").out().contains("closed: unproven"));
    assertThat(follow("leaf-1", HOSTS, frame(9)).ending()).isEqualTo(FrameFate.DROPPED);
    cable("leaf-1", 50, "spine-2", 1);
    eventually().until(() -> send("leaf-1", 9).equals("spine-2 vlan 9"));
  }

  @Test
  @Order(4)
  void aLinkThatIsMovedWhileNoAgentRunsCarriesNothingUntilItIsPutBack() {
    Items.Builder policy = delivering(sendingUp("leaf-1", 50, 18), "spine-2", 18);
    delivering(policy, "spine-1", 18);
    commit("bakery", policy);
    eventually().until(() -> send("leaf-1", 18).equals("spine-2 vlan 18"));
    parts.agents().kill(List.of("leaf-1"));

    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "leaf-1", 50)).join();
    String toAHost = send("leaf-1", 18);
    plane.execute(new Command.Link("leaf-1", 50, "spine-1", 2, switchProcess)).join();
    String toAnotherSwitch = send("leaf-1", 18);
    cable("leaf-1", 50, "spine-2", 1);
    String putBack = send("leaf-1", 18);

    lab.revive("leaf-1");
    assertThat(List.of(toAHost, toAnotherSwitch, putBack))
        .containsExactly(NOWHERE, NOWHERE, "spine-2 vlan 18");
  }

  /** The far switch is paused, so the link can't answer during the takeover. */
  @Test
  @Order(4)
  void theNextAgentLeavesALinkOpenThatWasPutBackWhileNoneRan() {
    commit("dairy", delivering(sendingUp("leaf-1", 50, 19), "spine-2", 19));
    eventually().until(() -> send("leaf-1", 19).equals("spine-2 vlan 19"));
    parts.agents().kill(List.of("leaf-1"));
    plane.execute(new Command.OnPort(Command.PortVerb.UNLINK, "leaf-1", 50)).join();
    cable("leaf-1", 50, "spine-2", 1);
    parts.switches().pause(List.of("spine-2"));
    lab.revive("leaf-1");

    CompletableFuture<Trace> held = launch("leaf-1", HOSTS, frame(19));
    send("leaf-1", 10);
    parts.switches().resume(List.of("spine-2"));

    assertThat(held.join().ending()).as("%s", held.join()).isEqualTo(FrameFate.LEFT);
  }

  @Test
  @Order(5)
  void traceClaimsNoDeliveryOverADeadLink() {
    commit("cut", delivering(sendingUp("leaf-2", 49, 12), "spine-1", 12));
    eventually().until(() -> send("leaf-2", 12).equals("spine-1 vlan 12"));
    parts.switches().cut("leaf-2", 49);
    assertThat(send("leaf-2", 12)).isEqualTo(NOWHERE);

    Finished trace = lab.run("trace cut --from leaf-2:%d:12 --to 10.0.0.2".formatted(HOSTS));

    assertThat(trace.out()).contains("leaf-2");
    assertThat(trace.out().lines()).noneMatch(line -> line.startsWith("Delivered"));
    awaitAlarm("nothing answers between spine-1:2 and leaf-2:49");
    assertThat(lab.run("switch show leaf-2").out()).containsPattern("spine-1:2 .* silent");
    parts.agents().kill(List.of("leaf-2"));
    eventually()
        .untilAsserted(
            () ->
                assertThat(
                        lab.run("trace cut --from leaf-2:%d:12 --to 10.0.0.2".formatted(HOSTS))
                            .out())
                    .contains("Lost after leaf-2"));
    parts.switches().restore("leaf-2", 49);
    assertThat(send("leaf-2", 12)).isEqualTo("spine-1 vlan 12");
    lab.revive("leaf-2");
  }

  @Test
  @Order(6)
  void aPacketThatWaitsInALinkForTwoSecondsIsNotDroppedByACommit() throws InterruptedException {
    commit("slow", delivering(sendingUp("leaf-2", 50, 15), "spine-2", 15));
    eventually().until(() -> send("leaf-2", 15).equals("spine-2 vlan 15"));
    // From here on the test is the cable.
    long unpluggedNanos = System.nanoTime();
    plane.execute(new Command.OnPort(Command.PortVerb.CUT, "leaf-2", 50)).join();
    assertThat(send("spine-2", 2, leaving("leaf-2", 15))).isEqualTo("spine-2 vlan 15");
    byte[] held = leaving("leaf-2", 15);

    var sameWay = Items.newBuilder();
    var rule = sameWay.addRulesBuilder().setSwitch("spine-2").setPriority(2);
    rule.getActionBuilder().setOutput(SERVERS).setVlan(15);
    lab.committed(request("slow", sameWay).setWait(CommitState.IN_FORCE));
    Thread.sleep(2_000);

    String arrival = send("spine-2", 2, held);

    // Only a starved machine takes so long that the link counts as cut.
    if (System.nanoTime() - unpluggedNanos < TimeUnit.SECONDS.toNanos(9)) {
      assertThat(arrival).isEqualTo("spine-2 vlan 15");
    }
  }

  @Test
  @Order(7)
  void swappedAgentsOfNewSwitchesGiveNoPacketToAnotherTenant() throws IOException {
    for (String tenant : List.of("bank", "other", "slow", "bakery", "dairy")) {
      lab.committed(request(tenant, Items.newBuilder()).setReplace(true));
    }
    List<String> pair = List.of("spine-2", "spine-3");
    parts.agents().kill(pair);
    parts.switches().powerOff(pair);
    parts.switches().powerOn(pair);
    eventually()
        .until(
            () -> {
              lab.run("fabric remove spine-2");
              return lab.run("switch show spine-2").code() == NOT_FOUND;
            });
    eventually()
        .until(
            () -> {
              lab.run("fabric apply -f " + scratch.resolve("fabric.json"));
              return lab.run("switch show spine-3").code() == 0;
            });
    startAgent("spine-2", "spine-3");
    startAgent("spine-3", "spine-2");

    awaitAlarm("nothing is written to spine-2");
    awaitAlarm("nothing is written to spine-3");

    tryToCommit(
        "red", delivering(attaching(Items.newBuilder(), "spine-2", HOSTS, 13), "spine-2", 21));
    tryToCommit(
        "blue", delivering(attaching(Items.newBuilder(), "spine-3", HOSTS, 13), "spine-3", 22));

    assertThat(send("spine-2", 13)).as("red's packet").isEqualTo(NOWHERE);
  }

  @Test
  @Order(8)
  void aDenyIsNotInForceWhileOnlyABlankCloneHasIt() throws IOException {
    commit("acme", delivering(attaching(Items.newBuilder(), "leaf-2", HOSTS, 14), "leaf-2", 14));
    assertThat(send("leaf-2", 14)).isEqualTo("leaf-2 vlan 14");
    List<String> leaf = List.of("leaf-2");
    parts.agents().kill(leaf);
    parts.agents().emptyDisk("leaf-2");
    // A built-in switch derives its datapath id from its name and address.
    String address = parts.switches().openflow("leaf-2");
    Files.delete(Path.of(address.substring("unix:".length())));

    try (var clone = new SwitchProcess(1)) {
      clone
          .execute(new Command.AddSwitch("leaf-2", SpineLab.CAPACITY, Endpoint.parse(address)))
          .join();
      parts.agents().revive(leaf);
      awaitAlarm("not to the machine whose agent serves as leaf-2");
      var deny = Items.newBuilder();
      deny.addRulesBuilder().setSwitch("leaf-2").setPriority(9).getActionBuilder().setDrop(true);
      boolean inForce = tryToCommit("acme", deny);

      assertThat(send("leaf-2", 14)).isEqualTo("leaf-2 vlan 14");
      assertThat(inForce).as("said to be in force").isFalse();
    }
  }

  @Override
  public void onTrace(Trace trace) {
    Objects.requireNonNull(traces.remove(trace.probeId())).complete(trace);
  }

  private byte[] frame(int vlan) {
    return new Probe(++probes, 0, vlan, 0x0a000001, 0x0a000002, Field.IP_PROTO_UDP, 1, 2).toFrame();
  }

  private String send(String id, int vlan) {
    return send(id, HOSTS, frame(vlan));
  }

  /** Says where the frame leaves the fabric. */
  private String send(String id, int port, byte[] frame) {
    Trace trace = follow(id, port, frame);
    if (trace.ending() != FrameFate.LEFT) {
      return NOWHERE;
    }
    long vlan = Headers.of(trace.frame()).get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    return trace.switchId() + " vlan " + vlan;
  }

  private byte[] leaving(String id, int vlan) {
    return follow(id, HOSTS, frame(vlan)).frame();
  }

  private Trace follow(String id, int port, byte[] frame) {
    return launch(id, port, frame).join();
  }

  private CompletableFuture<Trace> launch(String id, int port, byte[] frame) {
    var trace = new CompletableFuture<Trace>();
    traces.put(Probe.idOf(frame).orElseThrow(), trace);
    plane.send(id, port, frame);
    return trace.orTimeout(2, TimeUnit.MINUTES);
  }

  private void awaitAlarm(String text) {
    eventually().until(() -> lab.alarmsOfEach().allMatch(alarms -> alarms.contains(text)));
  }

  private void cable(String a, int aPort, String b, int bPort) {
    plane.execute(new Command.Link(a, aPort, b, bPort, switchProcess)).join();
    plane.execute(new Command.Link(b, bPort, a, aPort, switchProcess)).join();
  }

  private void startAgent(String id, String hardware) {
    Supervisor supervisor = parts.site().supervisor();
    var command = new ArrayList<>(supervisor.commandOf(Role.AGENT.processName(1)));
    command.removeIf(word -> word.matches("--(switch|data-dir|witness|control-socket)=.*"));
    command.add("--switch=" + id + "=" + parts.switches().openflow(hardware));
    command.add("--data-dir=" + scratch.resolve(id));
    supervisor.start("misled-" + id, command);
  }

  /** Returns the tenant's number. */
  private int commit(String tenant, Items.Builder put) {
    return lab.committed(request(tenant, put)).getTenantNumber();
  }

  private boolean tryToCommit(String tenant, Items.Builder put) {
    Outcome outcome = lab.client().commit(request(tenant, put).setTimeoutMs(20_000).build()).join();
    return outcome instanceof Outcome.Committed(var status)
        && status.getState() != CommitState.COMMITTED;
  }

  private static CommitRequest.Builder request(String tenant, Items.Builder put) {
    return CommitRequest.newBuilder()
        .setTenant(tenant)
        .setPut(put)
        .setWait(CommitState.COLLECTED)
        .setTimeoutMs((int) SpineLab.PATIENCE.toMillis());
  }

  /** Hosts on that leaf, whose packets all take that link. */
  private static Items.Builder sendingUp(String leaf, int link, int vlan) {
    Items.Builder policy = attaching(Items.newBuilder(), leaf, HOSTS, vlan);
    policy.addRulesBuilder().setSwitch(leaf).setPriority(1).getActionBuilder().setOutput(link);
    return policy;
  }

  private static Items.Builder delivering(Items.Builder policy, String id, int vlan) {
    var rule = policy.addRulesBuilder().setSwitch(id).setPriority(1);
    rule.getActionBuilder().setOutput(SERVERS).setVlan(vlan);
    return attaching(policy, id, SERVERS, vlan);
  }

  private static Items.Builder attaching(Items.Builder policy, String id, int port, int vlan) {
    policy.addAttachmentsBuilder().setSwitch(id).setPort(port).setVlan(vlan);
    return policy;
  }
}
