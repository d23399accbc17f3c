package dev.hitless.controller.server.service;

import static dev.hitless.controller.server.access.Permission.ADMINISTER;
import static dev.hitless.controller.server.access.Permission.CHANGE_OWN;
import static dev.hitless.controller.server.access.Permission.CHANGE_TENANT;
import static dev.hitless.controller.server.access.Permission.INSPECT;
import static dev.hitless.controller.server.access.Permission.NONE;
import static dev.hitless.controller.server.access.Permission.READ;
import static dev.hitless.controller.server.access.Permission.READ_TENANT;

import com.google.protobuf.Message;
import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ApiMethod;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** Every call of the API, who may make it, and what answers it. */
public final class OperatorApi {
  private final ServiceContext parts;
  private final AdminCalls adminCalls;
  private final List<ApiMethod<?, ?>> endpoints = new ArrayList<>();

  private OperatorApi(ServiceContext parts) {
    this.parts = parts;
    adminCalls = new AdminCalls(parts);
  }

  public static List<ApiMethod<?, ?>> endpoints(ServiceContext parts) {
    var api = new OperatorApi(parts);
    api.addTenants();
    api.addQueue();
    api.addFabric();
    api.addCluster();
    api.addQuarantine();
    api.addGuards();
    api.addAccess();
    var gate = new UnprovenStartGate(parts.coreQueries(), parts.readiness());
    return api.endpoints.stream().<ApiMethod<?, ?>>map(gate::guard).toList();
  }

  private void addTenants() {
    var commits = new CommitHandler(parts.coreQueries(), parts.times(), parts.readiness());
    var policies =
        new PolicyHandler(
            parts.coreQueries(),
            new PortStatuses(parts.agents()),
            new FullTrackers(parts.agents()),
            parts.readiness());
    var watches = new WatchHandler(parts.coreQueries(), parts.readiness()::isReady);
    endpoints.add(
        new ApiMethod<>(OperatorGrpc.getCommitMethod(), CHANGE_TENANT, commits::start, true));
    add(OperatorGrpc.getGetCommitMethod(), READ_TENANT, commits::get);
    add(OperatorGrpc.getGetTenantMethod(), READ_TENANT, (_, request) -> policies.get(request));
    add(OperatorGrpc.getListTenantsMethod(), READ, policies::list);
    add(OperatorGrpc.getGetHistoryMethod(), READ_TENANT, (_, request) -> policies.history(request));
    add(OperatorGrpc.getGetDiffMethod(), READ_TENANT, (_, request) -> policies.diff(request));
    add(OperatorGrpc.getWatchMethod(), READ, watches::watch);
  }

  private void addQueue() {
    var queue = new QueueHandler(parts.coreQueries(), new PeerQueryClient(parts.peers()));
    add(OperatorGrpc.getListQueueMethod(), READ, queue::list);
    add(OperatorGrpc.getCancelCommitMethod(), CHANGE_TENANT, queue::cancel);
    addChange(OperatorGrpc.getCancelQueuedMethod(), CHANGE_OWN, queue::cancelPage);
  }

  private void addFabric() {
    var fabrics = new FabricHandler(parts.coreQueries());
    var switches = new SwitchHandler(parts.coreQueries(), parts.agents());
    var floor = new LatencyBaseline(parts.coreQueries(), parts.agents());
    add(OperatorGrpc.getGetFabricMethod(), READ, (_, _) -> fabrics.get());
    addChange(OperatorGrpc.getPutFabricMethod(), ADMINISTER, fabrics::put);
    addChange(OperatorGrpc.getEditFabricMethod(), ADMINISTER, fabrics::edit);
    add(OperatorGrpc.getListSwitchesMethod(), READ, (_, _) -> switches.list());
    add(
        OperatorGrpc.getGetDrainMethod(),
        ADMINISTER,
        (_, request) -> new DrainHandler(parts.coreQueries(), parts.agents()).get(request));
    add(
        OperatorGrpc.getListLinksMethod(),
        READ,
        (_, request) -> new LinkHandler(parts.coreQueries()).list(request));
    add(
        OperatorGrpc.getGetSwitchMethod(),
        READ,
        (caller, request) -> switches.get(caller, request.getId()));
    addChange(OperatorGrpc.getEvictSwitchMethod(), ADMINISTER, switches::evict);
    addChange(OperatorGrpc.getIsolateSwitchMethod(), ADMINISTER, switches::isolate);
    addChange(OperatorGrpc.getReturnSwitchMethod(), ADMINISTER, switches::takeBack);
    addChange(OperatorGrpc.getReplaceSwitchMethod(), ADMINISTER, switches::replace);
    add(
        OperatorGrpc.getListTurnedAwayMethod(),
        READ,
        (_, request) ->
            parts
                .localQueries()
                .rejectedAgents()
                .everywhere(request, new PeerQueryClient(parts.peers())));
    add(OperatorGrpc.getFloorMethod(), INSPECT, (_, request) -> floor.measure(request));
  }

  private void addCluster() {
    var cluster = new ClusterHandler(parts);
    var restoration = new RestoreHandler(parts);
    var backups = new BackupHandler(parts);
    var overview = new OverviewHandler(parts);
    add(OperatorGrpc.getPingMethod(), NONE, (_, request) -> pong(request));
    add(OperatorGrpc.getGetClusterMethod(), READ, (caller, _) -> cluster.status(caller));
    add(OperatorGrpc.getGetActivityMethod(), READ, (caller, _) -> overview.activity(caller));
    add(OperatorGrpc.getGetAuditMethod(), INSPECT, (_, request) -> overview.audit(request));
    addChange(OperatorGrpc.getAddControllerMethod(), ADMINISTER, cluster::add);
    addChange(OperatorGrpc.getRemoveControllerMethod(), ADMINISTER, cluster::remove);
    addChange(OperatorGrpc.getHandOverMethod(), ADMINISTER, cluster::handOver);
    add(
        OperatorGrpc.getRaiseLevelMethod(),
        ADMINISTER,
        (_, request) -> cluster.raiseLevel(request));
    add(
        OperatorGrpc.getLeaseUpgradeMethod(),
        ADMINISTER,
        (_, lease) ->
            parts
                .localQueries()
                .upgradeLeases
                .takeEverywhere(lease, new PeerQueryClient(parts.peers())));
    addChange(OperatorGrpc.getBackUpMethod(), ADMINISTER, backups::backUp);
    add(OperatorGrpc.getReadBackupMethod(), INSPECT, (_, request) -> backups.read(request));
    add(
        OperatorGrpc.getDiscardBackupMethod(),
        ADMINISTER,
        (_, request) -> backups.discard(request));
    addChange(OperatorGrpc.getFinishRestoreMethod(), ADMINISTER, restoration::finish);
    endpoints.add(
        new ApiMethod<>(
                OperatorGrpc.getInitClusterMethod(),
                ADMINISTER,
                (_, _) -> new FoundingHandler(parts).init())
            .evenWithoutCluster());
    endpoints.add(
        new ApiMethod<>(
                OperatorGrpc.getForceStartMethod(),
                ADMINISTER,
                (_, request) -> cluster.forceStart(request))
            .evenWithoutCluster());
  }

  private void addQuarantine() {
    var quarantineHandler = new QuarantineHandler(parts.coreQueries());
    addChange(OperatorGrpc.getReleaseSwitchesMethod(), ADMINISTER, quarantineHandler::release);
    addChange(
        OperatorGrpc.getHoldClusterMethod(), ADMINISTER, (call, _) -> quarantineHandler.hold(call));
    addChange(
        OperatorGrpc.getResumeClusterMethod(),
        ADMINISTER,
        (call, _) -> quarantineHandler.resume(call));
  }

  private void addGuards() {
    var guards = new GuardHandler(parts.coreQueries());
    addChange(OperatorGrpc.getAddGuardMethod(), ADMINISTER, guards::add);
    add(OperatorGrpc.getListGuardsMethod(), READ, (caller, _) -> guards.list(caller));
    addChange(OperatorGrpc.getRemoveGuardMethod(), ADMINISTER, guards::remove);
  }

  private void addAccess() {
    var issuer = new TokenIssuer(parts);
    var certificates = new CertificateHandler(parts);
    addChange(OperatorGrpc.getRevokeCertificateMethod(), ADMINISTER, certificates::revoke);
    add(OperatorGrpc.getListRevokedCertificatesMethod(), INSPECT, (_, _) -> certificates.list());
    addChange(OperatorGrpc.getReinstateCertificateMethod(), ADMINISTER, certificates::reinstate);
    addChange(OperatorGrpc.getCreateTokenMethod(), ADMINISTER, issuer::create);
    add(OperatorGrpc.getListTokensMethod(), INSPECT, (_, _) -> issuer.list());
    addChange(OperatorGrpc.getRevokeTokenMethod(), ADMINISTER, issuer::revoke);
  }

  private Pong pong(PingRequest request) {
    Set<SerialNumber> revoked = parts.credentials().revocations().list().serials();
    return Pong.newBuilder()
        .addAllRevokedCertificates(
            request.getCertificatesList().stream()
                .filter(serial -> revoked.contains(CertificateHandler.parse(serial)))
                .toList())
        .setName(parts.self().value())
        .setKeepsRequestIds(FormatLevel.keepsRequestIds(parts.readiness().level()))
        .setFormatLevel(parts.readiness().level())
        .setReady(parts.readiness().isReady())
        .addAllOwnsShard(parts.readiness().ownsShard())
        .setClock(Timestamps.fromMillis(parts.coreQueries().agreedTime().now().toEpochMilli()))
        .build();
  }

  /** A change that is not a commit, and that does harm if it is made again later. */
  private <Q extends Message, A extends Message> void addChange(
      MethodDescriptor<Q, A> method, Permission permission, BiFunction<AdminCall, Q, A> handler) {
    add(
        method,
        permission,
        (caller, request) -> adminCalls.run(caller, request, call -> handler.apply(call, request)));
  }

  private <Q extends Message, A extends Message> void add(
      MethodDescriptor<Q, A> method, Permission permission, BiFunction<Principal, Q, A> handler) {
    endpoints.add(new ApiMethod<>(method, permission, handler));
  }
}
