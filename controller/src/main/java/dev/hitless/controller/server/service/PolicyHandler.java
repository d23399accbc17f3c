package dev.hitless.controller.server.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.GetDiffRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantList;
import dev.hitless.wire.api.TenantPolicy;
import dev.hitless.wire.api.TenantSummary;
import dev.hitless.wire.api.VersionInfo;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Reads tenants' policies, present and past. */
final class PolicyHandler {
  private final CoreQueries coreQueries;
  private final PortStatuses ports;
  private final FullTrackers fullTrackers;
  private final Readiness readiness;

  PolicyHandler(
      CoreQueries coreQueries, PortStatuses ports, FullTrackers fullTrackers, Readiness readiness) {
    this.fullTrackers = fullTrackers;
    this.readiness = readiness;
    this.ports = ports;
    this.coreQueries = coreQueries;
  }

  TenantPolicy get(GetTenantRequest request) {
    // Asked first, so that the version read afterwards is never below the one in force.
    OptionalInt inForce =
        request.getPolicyOnly()
            ? OptionalInt.empty()
            : OptionalInt.of(inForceVersion(request.getTenant()));
    TenantView view = view(request.getTenant());
    Tenant tenant = view.tenant();
    int version = request.hasVersion() ? request.getVersion() : tenant.version().value();
    int first = 0;
    if (!request.getPageToken().isEmpty()) {
      int[] token = Paging.numbers(request.getPageToken(), 2);
      version = token[0];
      first = token[1];
    }
    LargeResponseLimit.awaitTurn();
    Policy policy = view.policyAt(version);
    var answer =
        page(policy, first, Paging.size(request.getPageSize(), 10_000, 100_000))
            .setTenant(tenant.id().value())
            .setTenantNumber(tenant.number().value())
            .setVersion(version);
    inForce.ifPresent(answer::setInForceVersion);
    if (version == tenant.version().value() && !view.tag().isEmpty()) {
      answer.setVersionTag(view.tag());
    }
    if (version == tenant.version().value() && tenant.isDeleted()) {
      answer.setDeleted(true);
    }
    if (!request.getPolicyOnly()) {
      // An earlier version's ports may have passed to other tenants.
      Policy attached = version == tenant.version().value() ? policy : Policy.NONE;
      answer.addAllTroubledPorts(ports.troubling(attached));
      answer.addAllFullTrackers(fullTrackers.switchesOf(tenant.number()));
      if (request.getWithNetwork()) {
        answer.addAllUpInterfaces(ports.upInterfacesOf(attached));
      }
    }
    UnaryOperator<String> dated = file -> view.dated(file, policy.version());
    if (first == 0 && request.getWithNetwork()) {
      answer.setNetwork(dated.apply(view.networkAt(policy.version())));
    } else if (first == 0) {
      view.sourceOf(policy.version()).map(dated).ifPresent(answer::setSource);
      view.keptFileOf(policy.version()).map(dated).ifPresent(answer::setKeptFile);
    }
    tenant
        .rollback()
        .ifPresent(due -> answer.setConfirmBy(Timestamps.fromMillis(due.window().getShownEndMs())));
    return answer.build();
  }

  /** Only the shard's owner knows it: the ledger hears of a flip later, with the collection. */
  private int inForceVersion(String tenant) {
    Answer answer =
        CommitHandler.ask(
            coreQueries, CommitRequests.about(tenant, "").setKind(Call.Kind.STATUS).build());
    if (answer.hasNotFound()) {
      throw ProblemException.notFound("there is no tenant " + tenant);
    }
    if (!answer.hasCommitted()) {
      throw new ProblemException(CoreAnswers.problem(answer).build());
    }
    return answer.getCommitted().getInForceVersion();
  }

  private static TenantPolicy.Builder page(Policy policy, int first, int size) {
    var items = Items.newBuilder();
    int before = 0;
    for (SwitchId switchId : policy.switches()) {
      Slice slice = policy.sliceOn(switchId);
      int until = Math.min(slice.size(), first + size - before);
      for (int i = Math.max(0, first - before); i < until; i++) {
        PolicyWriter.add(items, switchId, slice.get(i));
      }
      before += slice.size();
    }
    var page =
        TenantPolicy.newBuilder()
            .addAllAttachments(items.getAttachmentsList())
            .addAllRules(items.getRulesList());
    return before > first + size
        ? page.setNextPageToken(policy.version() + "." + (first + size))
        : page;
  }

  TenantList list(Principal caller, ListTenantsRequest request) {
    int size = Paging.size(request.getPageSize(), 1_000, 100_000);
    Optional<TenantId> after =
        Optional.of(request.getPageToken()).filter(token -> !token.isEmpty()).map(TenantId::new);
    coreQueries.catchUp();
    Set<String> outdated =
        request.getOutdated() ? OutdatedPolicyWatch.present(coreQueries, readiness) : Set.of();
    List<TenantSummary> found =
        Paging.tenantsAfter(coreQueries, after)
            .filter(tenant -> tenant.getVersion() != 0 && !tenant.getDeleted())
            .filter(tenant -> tenant.getTenant().startsWith(request.getPrefix()))
            .filter(tenant -> caller.sees(tenant.getTenant()))
            .filter(tenant -> !request.getOutdated() || outdated.contains(tenant.getTenant()))
            .limit(size + 1L)
            .toList();
    var list = TenantList.newBuilder();
    return found.size() > size
        ? list.addAllTenants(found.subList(0, size))
            .setNextPageToken(found.get(size - 1).getTenant())
            .build()
        : list.addAllTenants(found).build();
  }

  TenantHistory history(GetHistoryRequest request) {
    TenantView view = view(request.getTenant());
    int size = Paging.size(request.getPageSize(), 100, 1_000);
    int version = view.tenant().version().value();
    if (!request.getPageToken().isEmpty()) {
      version = Math.min(version, Paging.numbers(request.getPageToken(), 1)[0]);
    }
    LargeResponseLimit.awaitTurn();
    var history = TenantHistory.newBuilder();
    for (; version > 0; version = view.before(version)) {
      Optional<VersionInfo> kept = view.describe(new Version(version));
      if (kept.isEmpty()) {
        break;
      }
      if (history.getVersionsCount() == size) {
        return history.setNextPageToken(Integer.toString(version)).build();
      }
      history.addVersions(kept.get());
    }
    return history.build();
  }

  Difference diff(GetDiffRequest request) {
    TenantView view = view(request.getTenant());
    int to = request.hasToVersion() ? request.getToVersion() : view.tenant().version().value();
    LargeResponseLimit.awaitTurn();
    Policy after = view.policyAt(to);
    int from = request.hasFromVersion() ? request.getFromVersion() : Math.max(0, view.before(to));
    return difference(view.policyAt(from), after).setFromVersion(from).setToVersion(to).build();
  }

  /** It has no pages, and takes many times more memory written out than packed. */
  static Difference.Builder difference(Policy from, Policy to) {
    Change difference = from.differenceTo(to);
    if (difference.entryCount() > Change.MAX_ENTRIES) {
      throw ProblemException.invalid(
          "those versions differ in %,d rules and attachments, and the limit is %,d. Compare versions that are closer, or read each in pages"
              .formatted(difference.entryCount(), Change.MAX_ENTRIES));
    }
    return PolicyWriter.difference(difference);
  }

  private TenantView view(String tenant) {
    var id = new TenantId(tenant);
    return coreQueries.read(ledger -> TenantView.of(ledger, id));
  }
}
