package dev.hitless.controller.server.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.core.switches.QuarantineMessages;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.ReleaseSwitchesRequest;
import dev.hitless.wire.api.Restriction;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReleaseSwitches;
import dev.hitless.wire.ledger.Resume;
import java.util.List;
import java.util.function.Supplier;

/** Ends quarantines, and begins and ends the hold. */
final class QuarantineHandler {
  private final CoreQueries coreQueries;

  QuarantineHandler(CoreQueries coreQueries) {
    this.coreQueries = coreQueries;
  }

  Notice release(AdminCall call, ReleaseSwitchesRequest request) {
    return standing(call, () -> tryToRelease(call, request));
  }

  private Notice tryToRelease(AdminCall call, ReleaseSwitchesRequest request) {
    if (request.getAll() == (request.getSwitchesCount() > 0)) {
      throw ProblemException.invalid("name the switches to release, or ask for all");
    }
    List<SwitchId> switches =
        request.getAll()
            ? coreQueries.read(ledger -> List.copyOf(ledger.quarantines().current().keySet()))
            : request.getSwitchesList().stream().distinct().map(SwitchId::new).toList();
    var release = ReleaseSwitches.newBuilder().setOverwrite(request.getOverwrite());
    switches.forEach(id -> release.addSwitches(id.value()));
    return call.make(
        AdminRecord.newBuilder().setRelease(release),
        notice("Switches released: " + switches.size() + "."));
  }

  Notice hold(AdminCall call) {
    var hold = AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR);
    return standing(call, () -> call.make(hold, notice("Switches forward as before.")));
  }

  Notice resume(AdminCall call) {
    var resume = AdminRecord.newBuilder().setResume(Resume.getDefaultInstance());
    return standing(call, () -> call.make(resume, notice("The hold has ended.")));
  }

  private Notice standing(AdminCall call, Supplier<Notice> attempt) {
    String done = call.once(Notice.parser(), attempt).getMessage();
    String rest =
        coreQueries.read(
            ledger -> {
              int count = ledger.quarantines().current().size();
              return (count == 0
                      ? ""
                      : " Still in quarantine: " + count + " (hitless switch list --quarantined).")
                  + (ledger.quarantines().isHeld()
                      ? " The cluster is held (hitless cluster status)."
                      : "");
            });
    return notice(done + rest);
  }

  private static Notice notice(String message) {
    return Notice.newBuilder().setMessage(message).build();
  }

  static Restriction describe(Quarantine quarantine) {
    return restriction(
        quarantine.getReason(), QuarantineMessages.of(quarantine), quarantine.getTimeMs());
  }

  static Restriction describe(Hold hold) {
    return restriction(hold.getCause(), QuarantineMessages.of(hold), hold.getTimeMs());
  }

  private static Restriction restriction(Enum<?> cause, String message, long timeMs) {
    var restriction = Restriction.newBuilder().setCause(cause.name()).setMessage(message);
    // All founders of a restored cluster make the same hold, so it has none's time.
    return (timeMs == 0 ? restriction : restriction.setSince(Timestamps.fromMillis(timeMs)))
        .build();
  }
}
