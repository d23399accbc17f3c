package dev.hitless.controller.core.rollout;

import com.google.common.collect.Sets;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.compile.NetworkCompiler;
import dev.hitless.controller.core.compile.ParsedFiles;
import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.links.LinkStates;
import dev.hitless.controller.core.links.UnusableLinks;
import dev.hitless.controller.core.queue.CallMemoryPool;
import dev.hitless.controller.core.work.JobScheduler;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Growth;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.WorkBudget;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's {@link ResolvedChange} up to date: at once if the budget allows, and else on
 * a worker. An empty answer means that it isn't there yet, and {@code onNews} says when to ask
 * again.
 */
final class ChangeResolver {
  /** About half a second, and a twentieth of the memory that a file may take. */
  private static final long BRIEF_STEPS = 50_000_000;

  private final LedgerReplica replica;
  private final JobScheduler jobScheduler;
  private final Outbox out;
  private final Supplier<UnusableLinks> links;
  private Call call;

  /**
   * It is a network file, or names many switches, each of which misses the caches. One job drafts
   * and examines it.
   */
  private final boolean wide;

  private final BooleanSupplier isWanted;
  private final Runnable onNews;
  private final Supplier<List<ChangeResolver>> followers;
  private @Nullable ResolvedChange draft;
  private @Nullable Relief relief;
  private boolean working;
  private OptionalLong begunMs = OptionalLong.empty();
  private long workedMs;

  /** {@code followers} gives those of the requests that may share its wave, in order. */
  ChangeResolver(
      LedgerReplica replica,
      LinkStates linkStates,
      JobScheduler jobScheduler,
      Outbox out,
      CoreSettings coreSettings,
      Call call,
      BooleanSupplier isWanted,
      Supplier<List<ChangeResolver>> followers,
      Runnable onNews) {
    this.followers = followers;
    this.replica = replica;
    this.jobScheduler = jobScheduler;
    this.out = out;
    this.call = call;
    links = NetworkCompiler.mayChoosePaths(call) ? linkStates::unusable : () -> UnusableLinks.NONE;
    wide = call.hasCompile() || call.getChange().getEditsCount() > coreSettings.window() / 4;
    this.isWanted = isWanted;
    this.onNews = onNews;
  }

  /** Against the committed policy, or a wave's so far. One that no longer holds is never given. */
  Optional<ResolvedChange> draft(Tenant tenant, Policy base, WorkBudget budget) {
    if (working) {
      return Optional.empty();
    }
    ResolvedChange.Basis basis = basisOn(base);
    if (draft != null && draft.holdsFor(basis)) {
      draft = draft instanceof ResolvedChange.Edits edits ? edits.on(basis) : draft;
    } else if (!wide && ResolvedChange.isAffordable(call, base, budget)) {
      draft =
          ResolvedChange.of(call, basis, tenant, replica.ledger().archive(), replica.parsedFiles());
    } else {
      out.count(CoreCounters.Name.DRAFTS_OUTDATED, draft == null ? 0 : 1);
      if (isWorthAJob(basis, tenant)) {
        draftOnWorker(tenant, basis, Optional.empty());
      }
      return Optional.empty();
    }
    return Optional.of(draft);
  }

  /** Its draft, if that holds against that policy. */
  Optional<ResolvedChange> heldFor(Policy base) {
    return latest().filter(known -> known.holdsFor(basisOn(base)));
  }

  /** Begins to draft it on top of an edit that is not committed yet, if its file is at hand. */
  void draftAfter(Tenant tenant, Policy base, Provenance edit) {
    TenantFiles.after(tenant.id(), base, edit, replica.parsedFiles())
        .ifPresent(start -> draftOnWorker(tenant, basisOn(base), Optional.of(start)));
  }

  private ResolvedChange.Basis basisOn(Policy base) {
    return new ResolvedChange.Basis(
        base,
        replica.ledger().versionAfter(base.version()),
        replica.ledger().fabric(),
        replica.ledger().ownership().level(),
        links.get());
  }

  private void draftOnWorker(
      Tenant tenant, ResolvedChange.Basis basis, Optional<TenantFiles.Start> start) {
    Archive archive = replica.ledger().archive();
    ParsedFiles parsedFiles = replica.parsedFiles();
    List<ChangeResolver> others = wide ? followers.get() : List.of();
    Call first = call;
    List<Call> later = others.stream().map(other -> other.call).toList();
    Function<List<Call>, List<ResolvedChange>> drafts =
        then -> {
          if (!wide) {
            return List.of(ResolvedChange.of(first, basis, tenant, archive, parsedFiles));
          }
          var files = new TenantFiles(tenant, archive, basis.fabric(), parsedFiles);
          start.ifPresent(files::goOnFrom);
          return ResolvedChange.inTurn(first, then, basis, tenant, archive, files);
        };
    // All but the compiling of a file takes only as long as the change is large.
    submit(
        tenant,
        others,
        () -> drafts.apply(later),
        () -> Effort.within(BRIEF_STEPS, () -> drafts.apply(List.of())));
  }

  /**
   * Whether that draft of a file has given interfaces ports that others have, which a worker can't
   * know. It is then dropped, and the next one passes over those.
   */
  boolean dropsForTakenPorts(Tenant tenant, ResolvedChange.Edits edits) {
    if (!call.hasCompile()) {
      return false;
    }
    List<PortSpec> taken =
        replica
            .ledger()
            .portsTakenFrom(tenant, edits.result(), edits.difference().edits().keySet())
            .stream()
            .map(ChangeResolver::specOf)
            .filter(port -> !call.getTakenPortsList().contains(port))
            .toList();
    if (!taken.isEmpty()) {
      call = call.toBuilder().addAllTakenPorts(taken).build();
      draft = null;
    }
    return !taken.isEmpty();
  }

  /**
   * Whether that draft of a file has rules on a switch that has been isolated since it was made. It
   * is then dropped, and the next one goes around that switch if it can.
   */
  boolean dropsForIsolations(ResolvedChange.Edits edits) {
    if (!call.hasCompile() || Rollback.isReserved(call.getRequestId())) {
      return false;
    }
    boolean isOvertaken =
        Sets.difference(links.get().isolated(), edits.basis().links().isolated()).stream()
            .anyMatch(id -> edits.result().sliceOn(id).ruleCount() > 0);
    draft = isOvertaken ? null : draft;
    return isOvertaken;
  }

  /** What that draft adds to its tenant. It is anything until a limit has made that matter. */
  Growth growthOf(ResolvedChange.Edits edits) {
    return reliefOf(edits).map(Relief::growth).orElse(Growth.ANY);
  }

  @SuppressWarnings("ReferenceEquality")
  private Optional<Relief> reliefOf(ResolvedChange.Edits edits) {
    return Optional.ofNullable(relief).filter(it -> it.edits().difference() == edits.difference());
  }

  /** Has a worker find the {@link Relief} for that draft, unless it has had its one look. */
  boolean seeksRelief(Tenant tenant, ResolvedChange.Edits edits, BooleanSupplier lacksRoom) {
    if (reliefOf(edits).isPresent() || !isWorthAJob(edits.basis(), tenant)) {
      return false;
    }
    Call asked = call;
    boolean isShort = lacksRoom.getAsBoolean();
    Archive archive = replica.ledger().archive();
    ParsedFiles parsedFiles = replica.parsedFiles();
    Supplier<Relief> work = () -> Relief.of(asked, edits, isShort, tenant, archive, parsedFiles);
    submit(
        tenant,
        work,
        () -> Effort.within(BRIEF_STEPS, work),
        found -> {
          relief = found;
          draft = found.edits();
        });
    return true;
  }

  private static PortSpec specOf(Port port) {
    return PortSpec.newBuilder().setSwitch(port.switchId().value()).setPort(port.number()).build();
  }

  /** Takes what {@link #draft} has just given. Empty if the budget is too small. */
  Optional<ResolvedChange> examine(ResolvedChange.Edits edits, WorkBudget budget) {
    Optional<ResolvedChange> examined = examinedWithin(edits, budget);
    draft = examined.orElse(edits);
    return examined;
  }

  private static Optional<ResolvedChange> examinedWithin(
      ResolvedChange.Edits edits, WorkBudget budget) {
    return edits.examined() ? Optional.of(edits) : edits.examineWithin(budget);
  }

  void examineOnWorker(Tenant tenant, ResolvedChange.Edits edits) {
    if (!isWorthAJob(edits.basis(), tenant)) {
      return;
    }
    submit(
        tenant,
        List.of(),
        () -> List.of(edits.examined() ? edits : edits.examine()),
        () -> examinedWithin(edits, new WorkBudget(BRIEF_STEPS)).map(List::of));
  }

  boolean isWorking() {
    return working;
  }

  /** On the workers, not counting the wait for one. */
  long workedMs() {
    return workedMs + out.nowMs() - begunMs.orElse(out.nowMs());
  }

  long bytesHeld() {
    return draft instanceof ResolvedChange.Edits edits ? edits.bytes() : 0;
  }

  /** It may no longer hold. */
  Optional<ResolvedChange> latest() {
    return Optional.ofNullable(draft);
  }

  /** A wave's policy so far is not, since the wave will have left by the job's end. */
  private static boolean isWorthAJob(ResolvedChange.Basis basis, Tenant tenant) {
    return basis.policy() == tenant.committed();
  }

  private void submit(
      Tenant tenant,
      List<ChangeResolver> others,
      Supplier<List<ResolvedChange>> work,
      Supplier<Optional<List<ResolvedChange>>> briefly) {
    submit(
        tenant,
        work,
        briefly,
        result -> {
          draft = result.getFirst();
          for (int index = 1; index < result.size(); index++) {
            others.get(index - 1).draft = result.get(index);
          }
        });
  }

  private <T> void submit(
      Tenant tenant, Supplier<T> work, Supplier<Optional<T>> briefly, Consumer<T> onResult) {
    working = true;
    // An outdated one would keep its draft in memory.
    relief = draft instanceof ResolvedChange.Edits edits ? reliefOf(edits).orElse(null) : null;
    Archive archive = replica.ledger().archive();
    jobScheduler.submit(
        new JobScheduler.Job<>(
            Rollback.isReserved(call.getRequestId())
                ? JobScheduler.duty("rollback")
                : CallMemoryPool.tokenOf(call),
            tenant.id(),
            // A snapshot brings a new archive, and closes the old one.
            () -> isWanted.getAsBoolean() && archive == replica.ledger().archive(),
            () -> begunMs = OptionalLong.of(out.nowMs()),
            work,
            Optional.of(briefly),
            result -> {
              workedMs = workedMs();
              begunMs = OptionalLong.empty();
              working = false;
              onResult.accept(result);
              onNews.run();
            }));
  }
}
