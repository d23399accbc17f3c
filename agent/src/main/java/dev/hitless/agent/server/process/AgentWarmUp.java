package dev.hitless.agent.server.process;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.server.disk.WriteLog;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.openflow.wire.FlowModCodec;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Admit;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.Survey;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Optional;

/**
 * Takes an imaginary switch over and writes to it. A fresh JVM needs 100 ms to load that code, and
 * would otherwise spend it after the old agent is demoted, while commits wait.
 */
final class AgentWarmUp {
  /** More than the calls after which a method is compiled, which agent.options sets. */
  static final int COMMITS = 50;

  private static final DigestKey KEY = new DigestKey(1, 2);
  private static final int HOST_PORT = 1;
  private static final int LINK = 2;
  private static final int VLAN = 10;
  private static final long STREAM = 1;
  private static final TenantNumber TENANT = new TenantNumber(1);
  private static final SwitchId ID = new SwitchId("rehearsal");

  private final MethodDescriptor<Reports, Orders> method = AgentStreamGrpc.getConnectMethod();
  private final Agent agent = new Agent(ID);
  private final WriteLog writeLog = WriteLog.silent();
  private int written;

  private AgentWarmUp() {}

  /** Returns how many writes the imaginary switch took. */
  static int run() {
    var agentWarmUp = new AgentWarmUp();
    agentWarmUp.play(agentWarmUp.agent.start(new DatapathId(1), 1));
    agentWarmUp.play(agentWarmUp.agent.on(new Event.StreamOpened(STREAM, "nobody")));
    agentWarmUp.order(
        Order.newBuilder().setAdmit(Admit.newBuilder().setClusterId(1).setInstance(1)));
    var survey =
        Survey.newBuilder()
            .setLevel(FormatLevel.SUPPORTED)
            .setShardCount(2)
            .setCapacity(COMMITS)
            .addLinkPorts(LINK)
            .setDigestKey(DigestKeys.write(KEY));
    agentWarmUp.order(Order.newBuilder().setSurvey(survey));
    agentWarmUp.write(
        new LiveSlice(List.of(row(1)), true, Stamp.firstOf(new Version(1))), List.of());
    for (int version = 2; version <= COMMITS; version++) {
      agentWarmUp.commit(version);
    }
    return agentWarmUp.written;
  }

  /** Prepares, flips and collects. */
  private void commit(int version) {
    LiveSlice.Row old = row(version - 1);
    LiveSlice.Row fresh = row(version);
    var both = List.of(new LiveSlice.Row(old.version(), old.slice(), old.version()), fresh);
    List<Slice> held = List.of(old.slice(), fresh.slice());
    write(new LiveSlice(both, true, Stamp.firstOf(old.version())), held.subList(0, 1));
    write(new LiveSlice(both, true, Stamp.firstOf(fresh.version())), held);
    write(new LiveSlice(List.of(fresh), true, Stamp.firstOf(fresh.version())), held);
  }

  /** Each version keeps half of the rules of the one before. */
  private static LiveSlice.Row row(int version) {
    Slice slice = Slice.of(new Attachment(HOST_PORT, VLAN, Attachment.NO_MAC));
    for (int number : List.of(version, version + 1)) {
      slice =
          slice.with(
              Slice.of(
                  rule(number, 1, new Action.Output(LINK, Action.Output.NO_VLAN, number % 64)),
                  rule(number, 2, new Action.Output(HOST_PORT, VLAN, Action.Output.KEEP_DSCP)),
                  rule(number, 3, Action.DROP)));
    }
    return new LiveSlice.Row(new Version(version), slice);
  }

  private static Rule rule(int host, int port, Action action) {
    var address = new Prefix(host, 32);
    return new Rule(port, new Match(LINK, address, address, Match.TCP, Match.ANY, port, 0), action);
  }

  private void write(LiveSlice desired, List<Slice> held) {
    order(Order.newBuilder().setWrite(SliceWrites.describe(TENANT, desired, held, KEY)));
  }

  private void order(Order.Builder order) {
    byte[] sent = Orders.newBuilder().addOrders(order.setEpoch(1)).build().toByteArray();
    Orders received = method.parseResponse(new ByteArrayInputStream(sent));
    play(agent.on(new Event.Received(STREAM, received.getOrdersList())));
  }

  private void play(List<Effect> effects) {
    for (Effect effect : effects) {
      switch (effect) {
        case Effect.Request request -> play(agent.on(replyTo(request)));
        case Effect.Send send -> send(send.reports());
        case Effect.Fact fact -> writeLog.record(0, ID, fact);
        case Effect.RunBfd _, Effect.RunTicks _, Effect.RenewLeases _, Effect.PermitRestart _ -> {}
        case Effect.AwaitFlowCache _,
            Effect.Stalled _,
            Effect.EndStream _,
            Effect.SendFrames _,
            Effect.TellSuccessor _,
            Effect.Unfit _ ->
            throw new IllegalStateException("" + effect);
      }
    }
  }

  private void send(List<Report> reports) {
    Reports.newBuilder().addAllReports(reports).build().toByteArray();
    written += (int) reports.stream().filter(Report::hasWritten).count();
  }

  private static Event.Reply replyTo(Effect.Request request) {
    return switch (request) {
      case Effect.SyncInterfaces _ -> new Event.InterfacesRead(List.of(), StoredBindings.NONE);
      case Effect.AskPredecessor _ -> new Event.TablesCopied(Optional.empty());
      case Effect.Monitor _ -> new Event.Monitoring();
      case Effect.ReadFlows _ -> new Event.FlowsRead(new FlowDump());
      case Effect.RequestRole _ -> new Event.RoleKnown(new RoleState(Role.MASTER, 0));
      case Effect.ReadDisk _, Effect.TakeOverDisk _ ->
          new Event.DiskRead(Epoch.NONE, 0, ClusterId.NONE);
      case Effect.StoreCluster _,
          Effect.HideCluster _,
          Effect.StoreEpoch _,
          Effect.ReplaceEpoch _,
          Effect.StoreGeneration _ ->
          new Event.Stored();
      case Effect.OpenPorts _ -> new Event.Applied();
      case Effect.SetLimits(int capacity, _) -> new Event.LimitsSet(capacity);
      case Effect.Apply apply -> {
        ByteBuf wire = Unpooled.buffer();
        apply.bundle().forEach(mod -> FlowModCodec.writeBundled(wire, 1, 1, mod));
        yield new Event.Applied();
      }
    };
  }
}
