package dev.hitless.ledger.state;

import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Commits of one tenant that have begun and are not yet decided. They take consecutive versions, of
 * which only the last reaches the switches.
 *
 * @param attempt the tenant's revision when it began, which tells it from other attempts
 * @param touched the switches whose slices it changes
 */
public record Wave(long attempt, Begin begin, Policy result, List<SwitchId> touched) {
  static Wave of(long attempt, Begin begin, Policy committed, Fabric fabric) {
    Version last = committed.version().plus(begin.getStepsCount() + begin.getSteps(0).getSkipped());
    Change all = PackedChanges.unpack(begin.getSteps(0).getDifference(), fabric);
    if (begin.getStepsCount() > 1) {
      var edits = new TreeMap<>(all.edits());
      for (Step step : begin.getStepsList().subList(1, begin.getStepsCount())) {
        PackedChanges.unpack(step.getDifference(), fabric)
            .edits()
            .forEach((id, edit) -> edits.merge(id, edit, Edit::then));
      }
      // A slice that the steps change and change back must keep its floor, as it isn't written.
      edits.values().removeIf(Edit::isEmpty);
      all = new Change(edits, false);
    }
    Policy result = committed.after(all, last);
    return leadingTo(result, attempt, begin, committed);
  }

  /** For one who has the policy that {@link #of} would work out. */
  static Wave leadingTo(Policy result, long attempt, Begin begin, Policy committed) {
    return new Wave(attempt, begin, result, committed.switchesThatDifferFrom(result));
  }

  public List<Step> steps() {
    return begin.getStepsList();
  }

  /** The policy that a rollback would restore, if its last commit has a confirm window. */
  public Optional<Policy> wayBack(Fabric fabric) {
    Step last = steps().getLast();
    if (last.getConfirmWithinMs() == 0) {
      return Optional.empty();
    }
    var inverse = new TreeMap<SwitchId, Edit>();
    PackedChanges.unpack(last.getDifference(), fabric)
        .edits()
        .forEach((id, edit) -> inverse.put(id, edit.inverse()));
    return Optional.of(result.after(new Change(inverse, false), result.version().plus(1)));
  }

  /** Whether it only edits machines, and so confirms nothing. */
  public boolean keepsWindow() {
    return steps().stream().allMatch(Step::getKeepsWindow);
  }

  public boolean includes(String requestId) {
    return step(requestId).isPresent();
  }

  public Optional<Step> step(String requestId) {
    return steps().stream().filter(step -> step.getRequestId().equals(requestId)).findFirst();
  }
}
