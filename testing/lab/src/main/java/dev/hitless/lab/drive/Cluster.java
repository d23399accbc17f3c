package dev.hitless.lab.drive;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.client.CallFailure;
import dev.hitless.client.HitlessClient;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.ListSwitchesRequest;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TenantList;
import dev.hitless.wire.api.TenantSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A lab's controllers, as the public API shows them to any operator. */
public final class Cluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration LEADER_PATIENCE = Duration.ofMillis(150);
  private static final Duration FIRST_LEADER_TIMEOUT = Duration.ofSeconds(10);
  private static final int TENANTS_PER_PAGE = 10_000;

  private final HitlessClient client;
  private final Map<String, String> halls;
  private volatile String lastLeader;
  private volatile boolean heardOfLeader;

  public Cluster(LabFile lab) {
    client = lab.client();
    halls =
        lab.switches().stream()
            .filter(one -> !one.hall().isEmpty())
            .collect(Collectors.toMap(LabFile.Switch::id, LabFile.Switch::hall));
    lastLeader = lab.controllers().getFirst().name();
  }

  HitlessClient client() {
    return client;
  }

  /** Returns once every switch of the fabric is reachable. */
  void putFabric(String json) {
    var request = PutFabricRequest.newBuilder();
    try {
      JsonFormat.parser().ignoringUnknownFields().merge(json, request);
    } catch (InvalidProtocolBufferException e) {
      throw new LabException("can't read fabric.json", e);
    }
    request
        .getSwitchesBuilderList()
        .forEach(one -> Optional.ofNullable(halls.get(one.getId())).ifPresent(one::setHall));
    Waiting.require(PATIENCE, () -> tryToPut(request.build()), () -> "the fabric is not taken");
    Waiting.require(
        PATIENCE, () -> unreachable().isEmpty(), () -> "no agent reports for " + unreachable());
  }

  /** The client sends a change only once to a cluster of the first release. */
  private boolean tryToPut(PutFabricRequest request) {
    try {
      Waiting.result(
          "put the fabric", client.call(OperatorGrpc.getPutFabricMethod(), request, PATIENCE));
      return true;
    } catch (LabException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() == Problem.Reason.UNKNOWN) {
        return false;
      }
      throw e;
    }
  }

  /** The ledger's leader, or during an election the last one that this method saw. */
  String leader() {
    return client
        .call(
            OperatorGrpc.getGetClusterMethod(),
            GetClusterRequest.getDefaultInstance(),
            LEADER_PATIENCE)
        .handle(
            (status, failure) -> {
              if (failure == null && !status.getLeader().isEmpty()) {
                lastLeader = status.getLeader();
                heardOfLeader = true;
              }
              return lastLeader;
            })
        .join();
  }

  /**
   * Keeps asking who leads for as long as this process lives, so that a fault that begins during an
   * election knows who led last. The first answer is waited for.
   */
  public Supplier<String> followLeader() {
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory())
        .scheduleWithFixedDelay(this::leader, 0, 500, TimeUnit.MILLISECONDS);
    return () -> {
      Waiting.within(FIRST_LEADER_TIMEOUT, () -> heardOfLeader);
      return leader();
    };
  }

  ClusterStatus status() {
    var request = GetClusterRequest.getDefaultInstance();
    return Waiting.result(
        "read the cluster's status",
        client.call(OperatorGrpc.getGetClusterMethod(), request, PATIENCE));
  }

  List<TenantSummary> tenants() {
    List<TenantSummary> tenants = new ArrayList<>();
    var request = ListTenantsRequest.newBuilder().setPageSize(TENANTS_PER_PAGE);
    do {
      TenantList page =
          Waiting.result(
              "list the tenants",
              client.call(OperatorGrpc.getListTenantsMethod(), request.build(), PATIENCE));
      tenants.addAll(page.getTenantsList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return tenants;
  }

  @Override
  public void close() {
    client.close();
  }

  private List<String> unreachable() {
    var all = ListSwitchesRequest.getDefaultInstance();
    return Waiting.result(
            "list the switches", client.call(OperatorGrpc.getListSwitchesMethod(), all, PATIENCE))
        .getSwitchesList()
        .stream()
        .filter(status -> !status.getReachable())
        .map(SwitchStatus::getId)
        .toList();
  }
}
