package dev.hitless.controller.server.warmup;

import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.event.CallId;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.core.event.StreamId;
import dev.hitless.controller.server.api.BinaryReader;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.Fingerprints;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Surveyed;
import dev.hitless.wire.agent.Written;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.PutFabric;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes commits on a throw-away core, whose log and switches are imaginary, so that the JVM has
 * compiled their code before tenants wait for it. See journal/decisions/quick-starts.md.
 */
public final class CoreWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(CoreWarmUp.class);
  private static final int ROUNDS = 20;
  private static final int SMALL_COMMITS_PER_ROUND = 15;
  private static final int LEAVES = 300;
  private static final int RULES_PER_LEAF = 10;
  private static final int MAX_STEPS_PER_CALL = 1_000;
  private static final int HOST_PORT = 1;
  private static final int UPLINK = 2;
  private static final ControllerId SELF = new ControllerId("rehearsal");

  /** The spine, and then the leaves. Each one's index is its stream, and its port on the spine. */
  private final List<SwitchId> switches =
      IntStream.rangeClosed(0, LEAVES).mapToObj(index -> new SwitchId("s" + index)).toList();

  private final Controller core =
      new Controller(SELF, 1, new DigestKey(1, 2), CoreSettings.DEFAULT);
  private Optional<Answer> answer = Optional.empty();
  private long nowMs = System.currentTimeMillis();
  private int calls;

  private CoreWarmUp() {}

  /** A controller works without it, so a failure just ends it. Returns whether there was none. */
  public static boolean run(BooleanSupplier goesOn) {
    try {
      new CoreWarmUp().play(goesOn);
      return true;
    } catch (RuntimeException e) {
      LOG.warn("the core's warm-up was cut short: {}", e.toString());
      return false;
    }
  }

  private void play(BooleanSupplier goesOn) {
    setUp();
    for (int round = 0; round < ROUNDS && goesOn.getAsBoolean(); round++) {
      commit(1, LEAVES, round);
      for (int tenant = 2; tenant < 2 + SMALL_COMMITS_PER_ROUND; tenant++) {
        commit(tenant, 3, round);
        // In time, old versions are collected.
        step(200);
      }
    }
  }

  private void setUp() {
    var fabric = new Fabric.Builder();
    switches.forEach(id -> fabric.add(id, 10_000, false));
    for (int leaf = 1; leaf <= LEAVES; leaf++) {
      fabric.link(new Port(switches.get(leaf), UPLINK), new Port(switches.getFirst(), leaf), false);
    }
    tell(new Event.Restored(new MemoryStore()));
    tell(new Event.MembersChanged(Set.of(SELF)));
    tell(new Event.LeaderChanged(Optional.of(SELF)));
    var put = PutFabric.newBuilder().setFabric(FabricSpecs.write(fabric.build()));
    await(
        new Event.Administered(
            new CallId(++calls),
            AdminRecord.newBuilder().setPutFabric(put).build(),
            Long.MAX_VALUE));
    for (int index = 0; index <= LEAVES; index++) {
      String name = switches.get(index).value();
      var claim = Claim.newBuilder().setSwitch(name).setDatapathId(1 + index).setInstance(1);
      var hello =
          Hello.newBuilder().setSwitch(name).setClaim(claim).setLevel(FormatLevel.SUPPORTED);
      tell(new Event.AgentSaid(new StreamId(index), Report.newBuilder().setHello(hello).build()));
    }
  }

  private void commit(int tenant, int leaves, int round) {
    var change = new Change.Builder();
    for (int leaf = 1; leaf <= leaves; leaf++) {
      change.put(
          switches.getFirst(),
          rule(leaf, 1, new Action.Output(leaf, Action.Output.NO_VLAN, round)));
      change.put(switches.get(leaf), new Attachment(HOST_PORT, tenant, Attachment.NO_MAC));
      change.put(switches.get(leaf), rule(leaf, 1, new Action.Output(HOST_PORT, tenant, round)));
      for (int port = 2; port <= RULES_PER_LEAF; port++) {
        change.put(
            switches.get(leaf),
            rule(1 + leaf % leaves, port, new Action.Output(UPLINK, Action.Output.NO_VLAN, round)));
      }
    }
    CommitRequest request = asReceived(change.build(false));
    Change read = PolicyReader.read(request.getPut(), request.getDelete(), false);
    var call =
        Call.newBuilder()
            .setTenant("t" + tenant)
            .setRequestId("r" + round)
            .setFingerprint(Fingerprints.of(request, read))
            .setChange(PackedChanges.pack(read))
            .setTimeoutMs(MAX_STEPS_PER_CALL)
            .setTimed(true)
            .setWait(Stage.IN_FORCE);
    Answer outcome = await(new Event.Called(new CallId(++calls), call.build(), nowMs));
    if (!outcome.hasCommitted()) {
      throw new IllegalStateException(outcome.toString());
    }
  }

  /** It also deletes the rules that it puts, which changes nothing. */
  private static CommitRequest asReceived(Change change) {
    Items put = PolicyWriter.difference(change).getPut();
    var sent = CommitRequest.newBuilder().setPut(put).setDelete(put.toBuilder().clearAttachments());
    return (CommitRequest)
        BinaryReader.read(sent.build().toByteString(), CommitRequest.getDefaultInstance(), _ -> {});
  }

  private static Rule rule(int host, int port, Action action) {
    return new Rule(
        port,
        new Match(
            Match.ANY, Prefix.ANY, new Prefix(host, 32), Match.TCP, Match.ANY, port, Match.ANY),
        action);
  }

  private Answer await(Event call) {
    answer = Optional.empty();
    tell(call);
    for (int steps = 0; steps < MAX_STEPS_PER_CALL && answer.isEmpty(); steps++) {
      step(1);
    }
    return answer.orElseThrow();
  }

  private void step(long ms) {
    nowMs += ms;
    tell(new Event.WallClockRead(nowMs));
    for (Effect effect : core.flush(nowMs)) {
      switch (effect) {
        case Effect.Append(LedgerRecord record, _) ->
            tell(new Event.Recorded(record.toByteString()));
        case Effect.ReadLedger(long id) -> tell(new Event.LedgerRead(id));
        case Effect.Compute job -> tell(job.run());
        case Effect.Reply reply -> answer = Optional.of(reply.answer());
        case Effect.TellAgent(StreamId stream, Order order) when order.getId() != 0 ->
            tell(new Event.AgentSaid(stream, reportOn(order, switches.get((int) stream.value()))));
        default -> {}
      }
    }
  }

  private Report reportOn(Order order, SwitchId from) {
    order.toByteArray();
    var report = Report.newBuilder().setId(order.getId());
    if (order.hasSurvey()) {
      var digests = Surveyed.newBuilder();
      IntStream.range(0, order.getSurvey().getShardCount())
          .forEach(shard -> digests.addDigests(core.ledger().digest(from, shard)));
      report.setSurveyed(digests);
    } else if (order.hasEcho()) {
      report.setEchoed(Echoed.getDefaultInstance());
    } else {
      report.setWritten(Written.getDefaultInstance());
    }
    return report.build();
  }

  private void tell(Event event) {
    core.on(event, nowMs);
  }
}
