package dev.hitless.cli.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.MessageLite;
import dev.hitless.client.CallFailure;
import dev.hitless.client.ClientSettings;
import dev.hitless.client.HitlessClient;
import dev.hitless.policy.Fabric;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.LaterFields;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.ControllerStatus;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.ListLinksRequest;
import dev.hitless.wire.api.ListSwitchesRequest;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.SwitchList;
import dev.hitless.wire.api.TenantList;
import dev.hitless.wire.api.TenantPolicy;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Blocking calls to a cluster, for the length of one command. */
public final class ClusterSession {
  private static final Duration PING_PERIOD = Duration.ofSeconds(5);
  private static final int UNREADY_PINGS_BEFORE_LEAVING = 3;

  private final Deque<URI> untried = new ArrayDeque<>();
  private final ClientSettings settings;
  private final HitlessClient client;
  private final Map<URI, HitlessClient> ofEach = new HashMap<>();

  private ClusterSession(ClientSettings settings, HitlessClient client) {
    this.settings = settings;
    this.client = client;
  }

  /** Waits for a controller first, so that a wrong address is never taken for a lost answer. */
  static ClusterSession open(ClientSettings settings, Duration patience) {
    var client = HitlessClient.connect(settings);
    try {
      client.ready().orTimeout(patience.toMillis(), MILLISECONDS).join();
      return new ClusterSession(settings, client);
    } catch (CompletionException _) {
      String controllers = client.describeControllers().join();
      client.close();
      throw CommandFailure.notSent(
              "no controller answers. Check the addresses and the CA:" + controllers)
          .because(Problem.Reason.UNKNOWN);
    }
  }

  /**
   * For calls that must all reach the same controller. If one of them fails, the work begins again
   * at the next that is ready.
   */
  public void atOneController(AtOne work) throws IOException {
    RuntimeException failure =
        CommandFailure.notSent("no controller is ready. See: hitless cluster status")
            .because(Problem.Reason.UNKNOWN);
    untried.clear();
    untried.addAll(settings.controllers());
    while (!untried.isEmpty()) {
      try (var one = connectTo(untried.remove())) {
        if (isReady(one)) {
          work.run(one);
          return;
        }
      } catch (CompletionException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** Work with a client of a single controller. */
  public interface AtOne {
    void run(HitlessClient controller) throws IOException;
  }

  /**
   * Within {@link #atOneController}, waits for a long call only while its controller answers, and
   * is ready or the best that is left. One whose disk hangs still answers.
   */
  public <R> R whileAnswering(HitlessClient controller, CompletableFuture<R> call) {
    int unready = 0;
    while (call.copy().completeOnTimeout(null, PING_PERIOD.toMillis(), MILLISECONDS).join()
        == null) {
      Pong pong =
          controller.call(OperatorGrpc.getPingMethod(), PingRequest.getDefaultInstance()).join();
      unready = pong.getReady() ? 0 : unready + 1;
      if (unready >= UNREADY_PINGS_BEFORE_LEAVING && untried.stream().anyMatch(this::isReady)) {
        throw new CompletionException(
            CommandFailure.notSent("the controller is no longer ready. See: hitless cluster status")
                .because(Problem.Reason.UNKNOWN));
      }
    }
    return call.join();
  }

  private boolean isReady(URI address) {
    try (var one = connectTo(address)) {
      return isReady(one);
    }
  }

  private static boolean isReady(HitlessClient controller) {
    return controller
        .call(OperatorGrpc.getPingMethod(), PingRequest.getDefaultInstance(), PING_PERIOD)
        .handle((pong, failure) -> failure == null && pong.getReady())
        .join();
  }

  private HitlessClient connectTo(URI address) {
    return HitlessClient.connectToOne(settings, address);
  }

  public HitlessClient client() {
    return client;
  }

  public <Q extends MessageLite, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return client.call(method, request).join();
  }

  public <Q extends MessageLite, R> R call(
      MethodDescriptor<Q, R> method, Q request, Duration patience) {
    return client.call(method, request, patience).join();
  }

  /** The answers of all the controllers that give one in time. It fails only if none does. */
  public <Q extends MessageLite, R> List<R> callEach(
      MethodDescriptor<Q, R> method, Q request, Duration patience) {
    List<CompletableFuture<R>> calls =
        settings.controllers().stream()
            .map(
                address ->
                    ofEach
                        .computeIfAbsent(address, this::connectTo)
                        .call(method, request, patience))
            .toList();
    List<R> answers =
        calls.stream()
            .flatMap(call -> call.handle((answer, _) -> Stream.ofNullable(answer)).join())
            .toList();
    return answers.isEmpty() ? List.of(calls.getFirst().join()) : answers;
  }

  public ClusterStatus cluster() {
    return call(OperatorGrpc.getGetClusterMethod(), GetClusterRequest.getDefaultInstance());
  }

  /** That answer, and then the one of each controller that is at work and answers in time. */
  public List<ClusterStatus> clusterByEach() {
    var arriving = new LinkedBlockingQueue<Optional<ClusterStatus>>();
    for (URI address : settings.controllers()) {
      var _ =
          ofEach
              .computeIfAbsent(address, this::connectTo)
              .call(
                  OperatorGrpc.getGetClusterMethod(),
                  GetClusterRequest.getDefaultInstance(),
                  Duration.ofSeconds(3))
              .handle((answer, _) -> arriving.add(Optional.ofNullable(answer)));
    }
    var answers = new ArrayList<>(List.of(cluster()));
    var awaited = new HashSet<String>();
    answers.getFirst().getControllersList().stream()
        .filter(ControllerStatus::getCaughtUp)
        .forEach(each -> awaited.add(each.getName()));
    for (int left = settings.controllers().size(); left > 0 && !awaited.isEmpty(); left--) {
      Uninterruptibles.takeUninterruptibly(arriving).ifPresent(answers::add);
      awaited.remove(answers.getLast().getAnsweredBy());
    }
    return answers;
  }

  /** A ping is quick, but may be answered by a controller that is starting, or behind. */
  public boolean has(Feature feature) {
    Pong pong = call(OperatorGrpc.getPingMethod(), PingRequest.getDefaultInstance());
    return feature.isOnAt(pong.getFormatLevel()) || feature.isOnAt(cluster().getLevel());
  }

  /** The names on all pages of that list. */
  public List<String> tenantNames(ListTenantsRequest.Builder request) {
    var names = new ArrayList<String>();
    do {
      TenantList page = call(OperatorGrpc.getListTenantsMethod(), request.build());
      page.getTenantsList().forEach(each -> names.add(each.getTenant()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return names;
  }

  public SwitchList switches() {
    return call(OperatorGrpc.getListSwitchesMethod(), ListSwitchesRequest.getDefaultInstance());
  }

  public LinkList linksDown() {
    return call(
        OperatorGrpc.getListLinksMethod(), ListLinksRequest.newBuilder().setDown(true).build());
  }

  public FabricDescription fabricDescription() {
    return call(OperatorGrpc.getGetFabricMethod(), GetFabricRequest.getDefaultInstance());
  }

  public Fabric fabric() {
    FabricDescription fabric = fabricDescription();
    return FabricSpecs.read(
        FabricSpec.newBuilder()
            .addAllSwitches(fabric.getSwitchesList())
            .addAllLinks(fabric.getLinksList())
            .build());
  }

  /** A version's number, source and standing, without its rules. The latest if null. */
  public TenantPolicy summary(String tenant, @Nullable Integer version) {
    return call(OperatorGrpc.getGetTenantMethod(), request(tenant, version).setPageSize(1).build())
        .toBuilder()
        .clearRules()
        .clearAttachments()
        .clearNextPageToken()
        .build();
  }

  /** Empty if the cluster doesn't know what the call asks for. */
  public static <T> Optional<T> ifFound(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (CompletionException e) {
      if (e.getCause() instanceof CallFailure failure
          && failure.problem().getReason() == Problem.Reason.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** All the pages of a version. The latest if null. */
  public TenantPolicy policy(String tenant, @Nullable Integer version, boolean policyOnly) {
    GetTenantRequest.Builder request = request(tenant, version).setPolicyOnly(policyOnly);
    TenantPolicy page = call(OperatorGrpc.getGetTenantMethod(), request.build());
    TenantPolicy.Builder whole = page.toBuilder().clearNextPageToken();
    while (!page.getNextPageToken().isEmpty()) {
      request.setPageToken(page.getNextPageToken()).setPolicyOnly(true);
      page = call(OperatorGrpc.getGetTenantMethod(), request.build());
      whole.addAllAttachments(page.getAttachmentsList()).addAllRules(page.getRulesList());
    }
    return whole.build();
  }

  public static Items itemsOf(TenantPolicy policy) {
    LaterFields.requireNoneIn(policy);
    return Items.newBuilder()
        .addAllAttachments(policy.getAttachmentsList())
        .addAllRules(policy.getRulesList())
        .build();
  }

  private static GetTenantRequest.Builder request(String tenant, @Nullable Integer version) {
    var request = GetTenantRequest.newBuilder().setTenant(tenant);
    return version == null ? request : request.setVersion(version);
  }

  void close() {
    ofEach.values().forEach(HitlessClient::close);
    client.close();
  }
}
