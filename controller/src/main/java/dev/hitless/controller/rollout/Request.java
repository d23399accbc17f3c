package dev.hitless.controller.rollout;

import dev.hitless.controller.queue.Shares;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A change that has no outcome yet, however many calls are waiting for it. */
final class Request {
  /** A commit that has only this part of its time left when its turn comes is not begun. */
  private static final int LAST_FRACTION = 4;

  private final Call call;
  private final long arrivedMs;
  private @Nullable Change change;
  private @Nullable Checked checked;

  /**
   * Whether the ledger has been read since it arrived, so that a refusal rests on nothing stale.
   */
  boolean fresh;

  boolean readAsked;

  /** What it was last found waiting for. */
  Optional<Refusal> waitingFor = Optional.empty();

  List<SwitchId> waitingForSwitches = List.of();

  /** Empty for a dry run, and for a controller's own request, which is never turned away. */
  Optional<Shares.Claim> room = Optional.empty();

  /** It has waited for a turn, and has not had one since. */
  boolean queued;

  /** It came while the agents were still finding this controller, which is no fault of theirs. */
  boolean early;

  private record Checked(Policy base, Fabric fabric, Change difference) {}

  Request(Call call, long arrivedMs) {
    this.call = call;
    this.arrivedMs = arrivedMs;
  }

  Call call() {
    return call;
  }

  String id() {
    return call.getRequestId();
  }

  long arrivedMs() {
    return arrivedMs;
  }

  long deadlineMs() {
    return arrivedMs + Integer.toUnsignedLong(call.getTimeoutMs());
  }

  /** After this it would be let out of the queue only to miss its deadline. */
  long lastChanceMs() {
    return deadlineMs() - ((long) call.getTimeoutMs() + call.getTimeoutUsedMs()) / LAST_FRACTION;
  }

  /**
   * The exact edits that it makes to that policy of the tenant.
   *
   * @throws InvalidPolicyException if the result is not valid
   */
  Change differenceTo(Policy base, Tenant tenant, Ledger ledger) {
    if (checked == null || checked.base() != base || checked.fabric() != ledger.fabric()) {
      checked =
          new Checked(
              base,
              ledger.fabric(),
              Validation.check(ledger.fabric(), base, change(tenant, ledger)));
    }
    return checked.difference();
  }

  private Change change(Tenant tenant, Ledger ledger) {
    if (change == null) {
      change =
          !call.hasRollbackTo()
              ? PackedChanges.unpack(call.getChange(), ledger.fabric())
              : ledger
                  .archive()
                  .policyAt(tenant, new Version(call.getRollbackTo()))
                  .map(policy -> new Change(Policy.NONE.differenceTo(policy).edits(), true))
                  .orElseThrow(
                      () ->
                          new InvalidPolicyException(
                              "version "
                                  + Integer.toUnsignedString(call.getRollbackTo())
                                  + " is not in the history. See what is: hitless history "
                                  + tenant.id()));
    }
    return change;
  }

  /**
   * Whether the order of the two is likely to matter: they name one rule, or attachments of a
   * switch.
   */
  boolean interferesWith(Request other) {
    if (change == null || other.change == null || change.replace() || other.change.replace()) {
      return true;
    }
    for (var edit : change.edits().entrySet()) {
      Edit theirs = other.change.edits().get(edit.getKey());
      if (theirs != null) {
        Slice left = edit.getValue().delete().with(edit.getValue().put());
        Slice right = theirs.delete().with(theirs.put());
        if (left.attachmentCount() + right.attachmentCount() > 0
            || left.withoutIdentities(right).size() < left.size()) {
          return true;
        }
      }
    }
    return false;
  }
}
