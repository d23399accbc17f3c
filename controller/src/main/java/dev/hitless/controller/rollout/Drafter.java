package dev.hitless.controller.rollout;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.queue.Shares;
import dev.hitless.controller.reach.Surroundings;
import dev.hitless.controller.work.Workers;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Budget;
import dev.hitless.policy.Policy;
import dev.hitless.wire.peer.Call;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's {@link Draft} up to date: at once if the budget allows, and else on a worker.
 * An empty answer means that it isn't there yet, and {@code onNews} says when to ask again.
 */
final class Drafter {
  private final Surroundings around;
  private final Call call;
  private final BooleanSupplier isWanted;
  private final Runnable onNews;
  private @Nullable Draft draft;
  private boolean working;

  Drafter(Surroundings around, Call call, BooleanSupplier isWanted, Runnable onNews) {
    this.around = around;
    this.call = call;
    this.isWanted = isWanted;
    this.onNews = onNews;
  }

  /** Against the committed policy, or a wave's so far. One that no longer holds is never given. */
  Optional<Draft> draft(Tenant tenant, Policy base, Budget budget) {
    if (working) {
      return Optional.empty();
    }
    var basis =
        new Draft.Basis(
            base, around.ledger().versionAfter(base.version()), around.ledger().fabric());
    Archive archive = around.ledger().archive();
    if (draft != null && draft.holdsFor(basis)) {
      draft = draft instanceof Draft.Edits edits ? edits.on(basis) : draft;
    } else if (Draft.isAffordable(call, base, budget)) {
      draft = Draft.of(call, basis, tenant, archive);
    } else {
      around.out().count(Counters.Name.DRAFTS_OUTDATED, draft == null ? 0 : 1);
      submit(tenant, basis, () -> Draft.of(call, basis, tenant, archive));
      return Optional.empty();
    }
    return Optional.of(draft);
  }

  /** Takes what {@link #draft} has just given. Empty if the budget is too small. */
  Optional<Draft> examine(Draft.Edits edits, Budget budget) {
    Optional<Draft> examined = edits.examined() ? Optional.of(edits) : edits.examineWithin(budget);
    draft = examined.orElse(edits);
    return examined;
  }

  void examineOnWorker(Tenant tenant, Draft.Edits edits) {
    submit(tenant, edits.basis(), edits::examine);
  }

  boolean isWorking() {
    return working;
  }

  long bytesHeld() {
    return draft instanceof Draft.Edits edits ? edits.bytes() : 0;
  }

  /** It may no longer hold. */
  Optional<Draft> latest() {
    return Optional.ofNullable(draft);
  }

  /** A wave's policy so far is not worth a job, since the wave will have left by its end. */
  private void submit(Tenant tenant, Draft.Basis basis, Supplier<Draft> work) {
    if (basis.policy() != tenant.committed()) {
      return;
    }
    working = true;
    Archive archive = around.ledger().archive();
    around
        .workers()
        .submit(
            new Workers.Job<>(
                Shares.tokenOf(call),
                tenant.id(),
                // A snapshot brings a new archive, and closes the old one.
                () -> isWanted.getAsBoolean() && archive == around.ledger().archive(),
                work,
                result -> {
                  working = false;
                  draft = result;
                  onNews.run();
                }));
  }
}
