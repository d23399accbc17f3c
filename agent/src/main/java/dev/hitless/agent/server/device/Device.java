package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.pipeline.BundleSplitter;
import dev.hitless.agent.core.pipeline.CookiePages;
import dev.hitless.agent.core.pipeline.DropCause;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.pipeline.LeaseEntries;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.PortEntries;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.PortState;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.TenantNumber;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to a switch, which carries out the core's requests one at a time. Futures may
 * complete on any thread. One that fails means that the outcome is unknown.
 */
public final class Device implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Device.class);

  private final SwitchClient client;
  private final Vendor vendor;
  private final DatapathId datapath;
  private final Mastership mastership;
  private final CookieIndex cookieIndex;
  private final DropCounters drops;
  private final Meters meters;
  private final Consumer<String> giveUp;
  private final IdleTimeout idleTimeout;
  private final boolean isRemote;
  private final boolean passesFrames;
  private volatile boolean mayCheckFragmentMode;

  /** Read beforehand, because Open vSwitch is slow to describe its tables. */
  private final Map<Integer, Integer> limits;

  private Device(
      SwitchClient client,
      Vendor vendor,
      DatapathId datapath,
      Map<Integer, Integer> limits,
      boolean passesFrames,
      boolean isRemote,
      Consumer<String> giveUp) {
    this.passesFrames = passesFrames;
    this.isRemote = isRemote;
    idleTimeout = new IdleTimeout(client, giveUp);
    this.datapath = datapath;
    this.client = client;
    this.giveUp = giveUp;
    mastership = new Mastership(client);
    cookieIndex = new CookieIndex(client);
    drops = new DropCounters(client);
    meters = new Meters(client);
    this.vendor = vendor;
    this.limits = new ConcurrentHashMap<>(limits);
  }

  /** Fails with {@link UnfitSwitchException} if the switch answers but has to be set up first. */
  public static CompletableFuture<Device> connect(EventLoopGroup loop, SwitchAddress address) {
    return connect(loop, address, Optional.empty());
  }

  /**
   * @param remembered the switch whose saved flows the agent could put right, should it have
   *     restarted
   */
  public static CompletableFuture<Device> connect(
      EventLoopGroup loop, SwitchAddress address, Optional<DatapathId> remembered) {
    return SwitchClient.connect(loop, address.openflow())
        .exceptionally(Device::explain)
        .thenCompose(
            client ->
                inspect(client, address, remembered)
                    .whenComplete((_, e) -> closeIfFailed(client, e)));
  }

  private static SwitchClient explain(Throwable failure) {
    if (String.valueOf(failure.getMessage()).contains(OpenFlowError.INCOMPATIBLE.toString())) {
      throw new UnfitSwitchException(
          "it doesn't offer OpenFlow 1.4. Run: ovs-vsctl add bridge BRIDGE protocols OpenFlow14");
    }
    throw failure instanceof CompletionException known ? known : new CompletionException(failure);
  }

  private static CompletableFuture<Device> inspect(
      SwitchClient client, SwitchAddress address, Optional<DatapathId> remembered) {
    CompletableFuture<DatapathId> datapath = client.datapathId().thenApply(DatapathId::new);
    boolean isRemote = address.openflow() instanceof Endpoint.Tcp;
    Consumer<String> giveUp =
        why -> {
          log.warn("Connecting to switch {} again: {}", address.id(), why);
          client.close();
        };
    return client
        .describe()
        .thenCompose(
            maker ->
                maker.equals(BuiltInSwitch.MANUFACTURER)
                    ? CompletableFuture.completedFuture(new BuiltInSwitch(address.id(), client))
                    : datapath
                        .thenCompose(id -> shutPorts(client, remembered.equals(Optional.of(id))))
                        .thenCompose(_ -> OpenVswitch.inspect(address, client, giveUp)))
        .thenCompose(
            vendor -> {
              client.closed().thenRun(vendor::close);
              var passesFrames = client.tryPacketOut().handle((_, refusal) -> refusal == null);
              return client
                  .tableLimits()
                  .thenCompose(
                      all ->
                          datapath.thenCombine(
                              passesFrames,
                              (id, passes) ->
                                  new Device(client, vendor, id, all, passes, isRemote, giveUp)));
            });
  }

  /** Before anything else, because it races with the script that restores the flows. */
  private static CompletableFuture<Void> shutPorts(SwitchClient client, boolean may) {
    return may
        ? new PortBlocker(client).shutIfRestarted()
        : CompletableFuture.completedFuture(null);
  }

  private static void closeIfFailed(SwitchClient client, @Nullable Throwable failure) {
    if (failure != null) {
      client.close();
    }
  }

  public CompletableFuture<Event.Reply> sync(Effect.SyncInterfaces request) {
    return vendor.sync(request, client);
  }

  public Event.HasTracker tracker() {
    return new Event.HasTracker(
        client.offersMarks(), !vendor.tracksSctpPorts(), vendor.isInKernel());
  }

  public Map<TenantNumber, Long> connectionCounts() {
    return vendor.connectionCounts();
  }

  public DatapathId datapath() {
    return datapath;
  }

  public Ipv6Fixtures ipv6Fixtures() {
    if (!client.offersIpv6()) {
      return Ipv6Fixtures.NONE;
    }
    return vendor.isInKernel() ? Ipv6Fixtures.SOLICITING : Ipv6Fixtures.ADVERTISING;
  }

  /** Whether the switch has both packet-out and packet-in. */
  public boolean passesFrames() {
    return passesFrames;
  }

  /** The listener is called on the connection's thread. */
  public void onFrame(Consumer<PortFrame> listener) {
    client.onFrame(listener);
  }

  /** The listener hears of the bridge's settings, on any thread. */
  public void watchSettings(Consumer<Event> listener) {
    vendor.watch(listener);
  }

  /** For a master. The listener is called on the connection's thread. */
  public void watchCarriers(Consumer<Event> listener) {
    Consumer<PortState> tell =
        port -> {
          listener.accept(new Event.BfdChanged(port.number(), port.isFailing()));
          listener.accept(new Event.CarrierChanged(port.number(), port.hasCarrier()));
        };
    client.onPortStatus(tell.andThen(_ -> vendor.onPortChanged()));
    vendor.countCarriers(listener);
    if (vendor instanceof OpenVswitch) {
      client
          .ports()
          .thenAccept(
              ports -> {
                listener.accept(
                    new Event.PortsListed(
                        Set.copyOf(ports.stream().map(PortState::number).toList())));
                ports.stream().filter(port -> !port.hasCarrier() || port.isFailing()).forEach(tell);
              });
    }
  }

  /** Before {@link #watchCarriers}, and with no role. */
  public void countCarriers(Consumer<Event> listener) {
    vendor.countCarriers(listener);
  }

  public CompletableFuture<Boolean> mayHaveHadOtherMasterThan(long agent) {
    return vendor.mayHaveHadOtherMasterThan(agent);
  }

  public CompletableFuture<?> noteMaster(long agent, Consumer<Event> listener) {
    return vendor.noteMaster(agent, listener);
  }

  public void runBfd(Effect.RunBfd plan) {
    vendor.runBfd(plan);
  }

  public boolean learnsEntries() {
    return vendor instanceof OpenVswitch;
  }

  public void runTicks() {
    vendor.runTicks();
  }

  public void permitRestart(long id) {
    vendor.permitRestart(id);
  }

  public void renewLeases(List<Integer> ports) {
    client.actAsIfReceived(ports, LeaseEntries::renewing);
  }

  public void send(List<PortFrame> frames) {
    client.sendFrames(frames);
  }

  /** The last master's, or {@link RoleState#NO_GENERATION} if there was none since its start. */
  public CompletableFuture<Long> generation() {
    return mastership.request(Role.NO_CHANGE, 0).thenApply(role -> role.state().generation());
  }

  /** Whether it may come back from a restart with flows that were saved earlier. */
  public boolean savesFlows() {
    return vendor instanceof OpenVswitch;
  }

  /** Whether it is being restarted, and its cache has forwarded throughout. */
  public boolean hasKeptForwarding() {
    return vendor instanceof OpenVswitch bridge && bridge.hasKeptForwarding();
  }

  /** By this agent or another, for a restart. */
  public CompletableFuture<Boolean> arePortsShut() {
    return savesFlows()
        ? new PortBlocker(client).isShut()
        : CompletableFuture.completedFuture(false);
  }

  public CompletableFuture<Event.Reply> openPorts() {
    return new PortBlocker(client).open().thenApply(_ -> new Event.Applied());
  }

  /**
   * For an agent that gives way, so that no port stays shut whatever its successor does. It takes a
   * new connection, because a demoted one may change nothing.
   */
  public CompletableFuture<Void> closeAndOpenPorts(EventLoopGroup loop, SwitchAddress address) {
    close();
    return SwitchClient.connect(loop, address.openflow())
        .thenCompose(fresh -> new PortBlocker(fresh).open().whenComplete((_, _) -> fresh.close()));
  }

  /** Has the switch keep its present datapath id, where it might otherwise choose another. */
  public void pinDatapathId() {
    vendor.pin(datapath);
  }

  /** Completes if another agent takes the switch. If a stranger does, the connection closes. */
  public CompletableFuture<Event.RoleKnown> demoted() {
    return mastership
        .lost()
        .whenComplete(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof IOException usurped) {
                giveUp.accept(String.valueOf(usurped.getMessage()));
              }
            });
  }

  /**
   * Whether the switch has sent anything since the last call, which is one of the agent's checks. A
   * TCP connection closes after a long {@link IdleTimeout}.
   */
  public boolean takeHeard() {
    boolean heard = client.takeHeard();
    if (isRemote) {
      idleTimeout.check(heard);
    }
    return heard;
  }

  public CompletableFuture<Void> closed() {
    return client.closed();
  }

  /** The listener is called before any future completes for what the switch did afterwards. */
  public CompletableFuture<Event.Reply> monitor(Consumer<Event.TablesChanged> listener) {
    return orRefused(
        client
            .monitor(
                PipelineLayout.TABLE_COUNT,
                updates -> {
                  cookieIndex.follow(updates);
                  listener.accept(new Event.TablesChanged(updates));
                })
            .thenApply(_ -> new Event.Monitoring()));
  }

  public CompletableFuture<Event.Reply> read(FlowFilter filter) {
    var dump = new FlowDump();
    CompletableFuture<Void> read =
        vendor.stallsForwarding()
            ? new PacedDumps(client, cookieIndex).dump(filter, dump)
            : client.dump(filter, dump);
    return read.thenApply(_ -> new Event.FlowsRead(dump));
  }

  /** The packets that the switch has dropped, other than by a tenant's own rule. */
  public CompletableFuture<Map<DropCause, Long>> drops() {
    return drops.read();
  }

  public boolean cachesFlows() {
    return vendor instanceof OpenVswitch;
  }

  /** Unlike the requests, any number of these may be under way. */
  public CompletableFuture<Event.FlowCacheRevised> awaitFlowCache(long waitNumber) {
    return vendor
        .awaitFlowCache()
        .thenApply(keyed -> new Event.FlowCacheRevised(waitNumber, keyed));
  }

  /** A new master sets the fragment mode. */
  public CompletableFuture<Event.Reply> requestRole(Role role, long generation) {
    CompletableFuture<Event.RoleKnown> state = mastership.request(role, generation);
    return orRefused(
        (role == Role.MASTER ? state.thenCompose(_ -> setFragmentMode()) : state)
            .thenApply(_ -> state.join()));
  }

  private CompletableFuture<Void> setFragmentMode() {
    return client
        .setFragmentMode(PipelineLayout.FRAGMENT_MODE)
        .thenAccept(
            mode -> {
              if (mode != PipelineLayout.FRAGMENT_MODE) {
                throw new UnfitSwitchException(
                    ("it keeps the fragment mode %s, so it can't match first fragments by their"
                            + " ports. Use a switch that has Open vSwitch's mode nx-match")
                        .formatted(mode));
              }
              mayCheckFragmentMode = true;
            });
  }

  /**
   * No monitor tells of the mode, so this is to be called now and then. If it has changed, the
   * connection closes, and the next one sets it again.
   */
  public void checkFragmentMode() {
    if (mayCheckFragmentMode) {
      mayCheckFragmentMode = false;
      client
          .fragmentMode()
          .thenAccept(
              mode -> {
                mayCheckFragmentMode = mode == PipelineLayout.FRAGMENT_MODE;
                if (mode != PipelineLayout.FRAGMENT_MODE) {
                  giveUp.accept(
                      "somebody has set its fragment mode to %s, which the agent now undoes. Stop"
                              .formatted(mode)
                          + " whatever runs ovs-ofctl set-frags");
                }
              });
    }
  }

  public CompletableFuture<Event.Reply> apply(Effect.Apply apply) {
    idleTimeout.setEntriesUnderWay(apply.bundle().size() + apply.foreign().size());
    return orRefused(
        all(apply.foreign(), client::deleteForeign)
            .thenCompose(_ -> meters.addThoseOf(apply.bundle()))
            .thenCompose(_ -> prepare(apply.newZones()))
            .thenCompose(_ -> forget(apply.stale()))
            .thenCompose(_ -> commit(apply))
            .thenCompose(_ -> forgetAgain(apply.stale()))
            .whenComplete((_, _) -> idleTimeout.setEntriesUnderWay(0))
            .thenApply(_ -> new Event.Applied()));
  }

  /** The empty bundle keeps a demoted agent from emptying a zone that its successor uses. */
  private CompletableFuture<Void> prepare(List<Zones.Use> zones) {
    return zones.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : client
            .commit(List.of())
            .thenCompose(_ -> vendor.claim(zones))
            .thenCompose(_ -> all(numbers(zones), client::flushZone))
            .exceptionallyCompose(
                failure ->
                    CompletableFuture.failedFuture(
                        isRefusal(failure, OpenFlowError.BAD_EXPERIMENTER)
                            ? OpenFlowError.NO_TRACKER.exception()
                            : failure))
            .thenCompose(_ -> vendor.limitConnections(numbers(zones)));
  }

  /** The empty bundle is there as in {@link #prepare}. */
  private CompletableFuture<Void> forget(List<StaleConnections> stale) {
    return stale.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : client
            .commit(List.of())
            .thenCompose(_ -> all(stale, each -> vendor.forget(each, client)));
  }

  /** The bundle has been applied by now, so no failure may pass for its refusal. */
  private CompletableFuture<Void> forgetAgain(List<StaleConnections> stale) {
    List<StaleConnections> recurring = stale.stream().filter(StaleConnections::mayRecur).toList();
    return recurring.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : vendor
            .awaitFlowCache()
            .thenCompose(_ -> forget(recurring))
            .exceptionallyCompose(
                failure ->
                    CompletableFuture.failedFuture(
                        new IOException(
                            "it kept old connections: " + failure.getMessage(), failure)));
  }

  private static List<Integer> numbers(List<Zones.Use> zones) {
    return zones.stream().map(Zones.Use::zone).toList();
  }

  /** The switch checks the role for each bundle, so a demoted agent gets no further. */
  private CompletableFuture<Void> commit(Effect.Apply apply) {
    if (apply.staging().isEmpty() || !vendor.stallsForwarding()) {
      return commit(apply.bundle(), apply.paged())
          .exceptionallyCompose(
              failure ->
                  lacksRoomForAPort(apply, failure) && vendor instanceof OpenVswitch bridge
                      ? bridge
                          .liftLimit(PipelineLayout.DELIVERY)
                          .thenCompose(_ -> commit(apply.bundle(), apply.paged()))
                      : CompletableFuture.failedFuture(failure));
    }
    return CompletableFuture.runAsync(() -> commitInStages(apply), Thread::startVirtualThread);
  }

  /** No capacity counts those entries, and without them a stranger is served. */
  private static boolean lacksRoomForAPort(Effect.Apply apply, Throwable failure) {
    return isRefusal(failure, OpenFlowError.TABLE_FULL)
        && apply.bundle().stream()
            .anyMatch(
                mod ->
                    mod instanceof FlowMod.Add(Flow flow)
                        && flow.table() == PipelineLayout.DELIVERY
                        && PortEntries.isAt(flow));
  }

  /**
   * A refusal has the core undo its write. Where it is too late for that, the outcome is unknown
   * instead, so the agent connects again and finishes the write from memory. A slave undoes
   * nothing.
   */
  private void commitInStages(Effect.Apply apply) {
    BundleSplitter splitter = apply.staging().orElseThrow();
    boolean irrevocable = false;
    for (List<FlowMod> bundle : splitter.split(apply.bundle())) {
      try {
        if (splitter.pauses()) {
          PacedDumps.withPause(() -> commitStage(bundle, apply.paged()));
        } else {
          commitStage(bundle, apply.paged()).join();
        }
      } catch (CompletionException failure) {
        if (irrevocable && !isRefusal(failure, OpenFlowError.IS_SLAVE)) {
          throw new CompletionException(
              new IOException(
                  "it broke off after packets had seen it: " + failure.getMessage(), failure));
        }
        throw failure;
      }
      irrevocable |= splitter.isIrrevocable(bundle);
    }
  }

  /** Open vSwitch drops a bundle that is idle for 10 s, as it is while the agent is paused. */
  private CompletableFuture<Void> commitStage(List<FlowMod> bundle, Set<Integer> paged) {
    return commit(bundle, paged)
        .exceptionallyCompose(
            failure ->
                isRefusal(failure, OpenFlowError.BUNDLE_TIMED_OUT)
                    ? commit(bundle, paged)
                    : CompletableFuture.failedFuture(failure));
  }

  static boolean isRefusal(Throwable failure, OpenFlowError error) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof OpenFlowException refusal && refusal.error().equals(error);
  }

  /** One change is atomic by itself, and a bundle takes two round trips. */
  private CompletableFuture<Void> commit(List<FlowMod> mods, Set<Integer> paged) {
    List<FlowMod> bundle =
        !paged.isEmpty() && vendor.stallsForwarding()
            ? mods.stream().map(mod -> CookiePages.spread(mod, paged)).toList()
            : mods;
    cookieIndex.followOwn(bundle);
    return bundle.stream().anyMatch(Device::isStamp)
        ? vendor.flip(() -> sendAtOnce(bundle))
        : sendAtOnce(bundle);
  }

  private static boolean isStamp(FlowMod mod) {
    return mod instanceof FlowMod.Add(Flow stamp) && stamp.table() == PipelineLayout.STAMPS;
  }

  private CompletableFuture<Void> sendAtOnce(List<FlowMod> bundle) {
    if (bundle.size() == 1) {
      return client.send(bundle.getFirst());
    }
    return isStampAndMark(bundle) ? flip(bundle.reversed()) : client.commit(bundle);
  }

  private static boolean isStampAndMark(List<FlowMod> bundle) {
    return bundle.size() == 2
        && isStamp(bundle.getFirst())
        && bundle.getLast() instanceof FlowMod.Add(Flow mark)
        && MarkEntry.isAt(mark);
  }

  /**
   * Most writes are flips. The mark goes first, and is true of the ledger without the stamp too. A
   * slave's stamp is refused whenever its mark is. After any other refusal the stamp may be in use,
   * and must not be taken back, so the outcome counts as unknown.
   */
  private CompletableFuture<Void> flip(List<FlowMod> markAndStamp) {
    return client
        .sendEach(markAndStamp)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    isRefusal(failure, OpenFlowError.IS_SLAVE)
                        ? failure
                        : new IOException("a flip broke off: " + failure.getMessage(), failure)));
  }

  /**
   * The limits that were read may have changed since: by the last master, or by an operator who
   * made room for a higher capacity. So each is set whatever it seems to be.
   */
  public CompletableFuture<Event.Reply> setLimits(int capacity, List<Zones.Use> zones) {
    List<Integer> tables = IntStream.range(0, PipelineLayout.TABLE_COUNT).boxed().toList();
    CompletableFuture<Void> known =
        ruleLimit() < capacity
            ? client.tableLimits().thenAccept(limits::putAll)
            : CompletableFuture.completedFuture(null);
    return known
        .thenCompose(
            _ -> all(tables, table -> setLimit(table, PipelineLayout.limit(table, capacity))))
        // A switch that can set none has its next new zone refused.
        .thenCompose(_ -> vendor.keepOnly(zones).exceptionally(_ -> null))
        .thenCompose(_ -> vendor.limitConnections(numbers(zones)).exceptionally(_ -> null))
        .thenApply(_ -> new Event.LimitsSet(ruleLimit()));
  }

  private int ruleLimit() {
    return limits.getOrDefault(PipelineLayout.RULES, 0);
  }

  private CompletableFuture<Void> setLimit(int table, int wanted) {
    return vendor
        .limit(table, limits.getOrDefault(table, 0), wanted)
        .thenAccept(limit -> limits.put(table, limit));
  }

  static <T> CompletableFuture<Void> all(
      List<T> items, Function<T, CompletableFuture<Void>> action) {
    return CompletableFuture.allOf(items.stream().map(action).toArray(CompletableFuture[]::new));
  }

  private static CompletableFuture<Event.Reply> orRefused(CompletableFuture<Event.Reply> reply) {
    return reply.exceptionallyCompose(
        failure ->
            failure.getCause() instanceof OpenFlowException refusal
                ? CompletableFuture.completedFuture(new Event.Refused(refusal.error()))
                : CompletableFuture.failedFuture(failure));
  }

  @Override
  public void close() {
    client.close();
    vendor.close();
  }
}
