package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bridge of Open vSwitch. */
final class OpenVswitch implements Vendor {
  private static final Logger log = LoggerFactory.getLogger(OpenVswitch.class);

  private static final String RESTORING =
      "its saved flows are being restored. If no restart of Open vSwitch is under way, run:"
          + " ovs-vsctl remove Open_vSwitch . other_config flow-restore-wait";

  private final SwitchId id;
  private final BridgeSettings bridge;
  private final Revalidators revalidators;
  private final ZoneLimits zoneLimits;
  private final String daemonPid;
  private final AtomicBoolean hasWidenedStore = new AtomicBoolean();
  private final ZoneClaims claims;
  private final FragmentStore fragments;
  private final SequenceCheck sequenceCheck;
  private final ConnectionCounts connectionCounts;
  private final BridgeKeeper keeper;
  private final BridgeWatch watch;
  private final BfdSessions bfd;
  private final LinkResets resets;
  private final MasterNote master;
  private final CompletableFuture<Void> restartEnded;

  /** By table, the limit that the log last asked for. */
  private final Map<Integer, Integer> askedFor = new ConcurrentHashMap<>();

  private OpenVswitch(
      SwitchId id,
      BridgeSettings bridge,
      Revalidators revalidators,
      BridgeKeeper keeper,
      BridgeWatch watch,
      LinkResets resets,
      CompletableFuture<Void> restartEnded,
      ZoneLimits zoneLimits,
      String daemonPid) {
    this.daemonPid = daemonPid;
    this.resets = resets;
    this.restartEnded = restartEnded;
    this.zoneLimits = zoneLimits;
    fragments = new FragmentStore(id, zoneLimits.controlSocket(), zoneLimits.datapath());
    connectionCounts = new ConnectionCounts(id, zoneLimits);
    sequenceCheck = new SequenceCheck(bridge, zoneLimits.controlSocket());
    claims = new ZoneClaims(bridge);
    master = new MasterNote(bridge);
    this.keeper = keeper;
    this.id = id;
    this.bridge = bridge;
    this.revalidators = revalidators;
    this.watch = watch;
    bfd = new BfdSessions(new BridgeInterfaces(bridge.database(), bridge.name(), id));
  }

  /**
   * Checks all that the agent depends on. Fails with {@link UnfitSwitchException} if need be, and
   * otherwise while saved flows are being restored.
   *
   * @param giveUp is told why, if the connection must be given up later
   */
  static CompletableFuture<Vendor> inspect(
      SwitchAddress address, SwitchClient client, Consumer<String> giveUp) {
    return CompletableFuture.supplyAsync(
        () -> inspectNow(address, client, giveUp), Thread::startVirtualThread);
  }

  private static Vendor inspectNow(
      SwitchAddress address, SwitchClient client, Consumer<String> giveUp) {
    try {
      Path socket =
          address.openflow() instanceof Endpoint.Unix(Path path) ? path.toRealPath() : Path.of("?");
      Path folder = address.ovsRunDir().orElseGet(() -> socket.resolveSibling(""));
      String name = socket.getFileName().toString().replaceFirst("\\.mgmt$", "");
      BridgeSettings bridge = BridgeSettings.read(new Ovsdb(folder.resolve("db.sock")), name);
      if (bridge.restoring()) {
        throw new CompletionException(new IOException(RESTORING));
      }
      var keeper = new BridgeKeeper(address.id());
      keeper.admit(bridge);
      String pid = Files.readString(folder.resolve("ovs-vswitchd.pid")).strip();
      Path control = folder.resolve("ovs-vswitchd." + pid + ".ctl");
      new JsonRpc(control).close();
      var revalidators = new Revalidators(control, bridge, client);
      var resets =
          new LinkResets(
              new BridgeInterfaces(bridge.database(), name, address.id()), bridge.awaitsAgents());
      var restartEnded = new CompletableFuture<Void>();
      var watch =
          new BridgeWatch(
              bridge,
              now -> {
                if (now.restoring()) {
                  giveUp.accept(RESTORING);
                } else if (!now.awaitsAgents()) {
                  restartEnded.complete(null);
                }
                keeper.keep(now);
                resets.read();
              });
      return new OpenVswitch(
          address.id(),
          bridge,
          revalidators,
          keeper,
          watch,
          resets,
          restartEnded,
          new ZoneLimits(control, bridge.datapath()),
          pid);
    } catch (IOException e) {
      throw new UnfitSwitchException(
          ("can't reach Open vSwitch's db.sock and control socket (%s), which the agent needs to"
                  + " check the bridge and wait for its flow cache. Start ovs-vswitchd with --pidfile,"
                  + " and name their folder with --ovs-run-dir %s=DIR")
              .formatted(e, address.id()));
    }
  }

  @Override
  public void watch(Consumer<Event> listener) {
    if (bridge.awaitsAgents()) {
      listener.accept(new Event.FramesWithheld(true));
      var _ = restartEnded.thenRun(() -> listener.accept(new Event.FramesWithheld(false)));
    }
    keeper.setListener(listener);
    fragments.setListener(listener);
    connectionCounts.setListener(listener);
    claims.setListener(listener);
  }

  @Override
  public void countCarriers(Consumer<Event> listener) {
    resets.setListener(listener);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveHadOtherMasterThan(long agent) {
    return master.doesNotName(agent);
  }

  @Override
  public CompletableFuture<?> noteMaster(long agent, Consumer<Event> listener) {
    return master.name(agent, listener);
  }

  boolean hasKeptForwarding() {
    return bridge.awaitsAgents() && isInKernel();
  }

  @Override
  public CompletableFuture<Event.Reply> sync(Effect.SyncInterfaces request, SwitchClient client) {
    bfd.onInterfacesChanged();
    return new BridgeInterfaces(bridge.database(), bridge.name(), id).sync(request, client);
  }

  /** Only a kernel that was built to do so has that setting. */
  @Override
  public boolean tracksSctpPorts() {
    return isInKernel()
        && Files.exists(Path.of("/proc/sys/net/netfilter/nf_conntrack_sctp_timeout_established"));
  }

  @Override
  public boolean isInKernel() {
    return bridge.isInKernel();
  }

  @Override
  public void runBfd(Effect.RunBfd plan) {
    bfd.run(plan);
  }

  @Override
  public void runTicks() {
    bfd.runTicks();
  }

  @Override
  public void permitRestart(long restartId) {
    Thread.startVirtualThread(() -> keeper.permitRestart(bridge, restartId));
  }

  @Override
  public CompletableFuture<Void> claim(List<Zones.Use> zones) {
    return CompletableFuture.runAsync(() -> claims.add(zones), Thread::startVirtualThread)
        .thenRun(() -> connectionCounts.add(zones));
  }

  @Override
  public CompletableFuture<Void> keepOnly(List<Zones.Use> zones) {
    connectionCounts.keepOnly(zones);
    return CompletableFuture.runAsync(() -> claims.keepOnly(zones), Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<Void> forget(StaleConnections stale, SwitchClient client) {
    return new ConnectionFlusher(zoneLimits, bridge.isInKernel(), client).forget(stale);
  }

  @Override
  public Map<TenantNumber, Long> connectionCounts() {
    return connectionCounts.byTenant();
  }

  @Override
  public CompletableFuture<Void> limitConnections(List<Integer> zones) {
    if (!zones.isEmpty()) {
      fragments.watch();
    }
    CompletableFuture<Void> limited = zoneLimits.set(zones);
    return zones.isEmpty()
        ? limited
        : limited.thenRunAsync(
            isInKernel() ? this::widenKernelStore : sequenceCheck::watch,
            Thread::startVirtualThread);
  }

  private void widenKernelStore() {
    if (!hasWidenedStore.getAndSet(true)) {
      KernelTracker.OF_THIS_MACHINE.widen();
      NetworkNamespace.ofOther(daemonPid, "ovs-vswitchd")
          .ifPresent(KernelTracker.OF_THIS_MACHINE::widenStoresIn);
    }
  }

  @Override
  public boolean stallsForwarding() {
    return true;
  }

  @Override
  public CompletableFuture<Boolean> awaitFlowCache() {
    return revalidators.await();
  }

  @Override
  public CompletableFuture<Void> flip(Supplier<CompletableFuture<Void>> change) {
    return revalidators.flip(change);
  }

  /** By default the id follows the bridge's MAC address, which follows those of its ports. */
  @Override
  public void pin(DatapathId datapath) {
    Thread.startVirtualThread(
        () -> {
          try {
            bridge.adopt(id, datapath);
          } catch (IOException e) {
            log.warn(
                "{} may change its datapath id when its ports change, and would then be turned away"
                    + " ({}). Run: ovs-vsctl set bridge {} other-config:datapath-id={}",
                id,
                e.getMessage(),
                bridge.name(),
                datapath);
          }
        });
  }

  /** A higher limit does no harm, since admission keeps within the capacity. */
  @Override
  public CompletableFuture<Integer> limit(int table, int current, int wanted) {
    if (current < wanted && !Objects.equals(askedFor.put(table, wanted), wanted)) {
      log.warn(
          "Table {} of {} takes {} entries, and may need {}. Run: ovs-vsctl -- --id=@t create"
              + " Flow_Table flow_limit={} overflow_policy=refuse -- set bridge {}"
              + " flow_tables:{}=@t",
          table,
          id,
          current,
          wanted,
          wanted,
          bridge.name(),
          table);
    }
    return CompletableFuture.completedFuture(current);
  }

  CompletableFuture<Void> liftLimit(int table) {
    Map<String, ?> lifting =
        Ovsdb.mutate(
            "Bridge", Ovsdb.named(bridge.name()), List.of(Ovsdb.delete("flow_tables", table)));
    return CompletableFuture.runAsync(
        () -> {
          try {
            bridge.database().apply(List.of(lifting));
            log.info("{} was too full for a port's entry, so table {} has no limit now", id, table);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  @Override
  public void close() {
    watch.close();
    master.close();
    fragments.close();
    sequenceCheck.close();
    connectionCounts.close();
    revalidators.close();
  }
}
