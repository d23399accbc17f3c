package dev.hitless.controller.server.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.IsolationStatus;
import dev.hitless.wire.ledger.Isolation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Tells operators of isolated switches. */
final class IsolationStatuses {
  private static final int MAX_NAMED = 8;

  private IsolationStatuses() {}

  static Optional<IsolationStatus> of(SwitchId id, Ledger ledger) {
    return Optional.ofNullable(ledger.isolations().all().get(id))
        .map(
            isolation ->
                IsolationStatus.newBuilder()
                    .setCause(IsolationStatus.Cause.valueOf(isolation.getCause().name()))
                    .setState(stateOf(isolation))
                    .setSince(Timestamps.fromMillis(isolation.getSinceMs()))
                    .addAllOpenAt(openAt(id, ledger))
                    .setMessage(messageOf(isolation))
                    .build());
  }

  private static IsolationStatus.State stateOf(Isolation isolation) {
    return switch (isolation.getStage()) {
      case LEAVING -> IsolationStatus.State.LEAVING;
      case AWAITING_REBOOT -> IsolationStatus.State.AWAITING_REBOOT;
      case REFILLING -> IsolationStatus.State.REFILLING;
      case OUT, RETURNING, IN, UNRECOGNIZED -> IsolationStatus.State.OUT;
    };
  }

  private static List<String> openAt(SwitchId id, Ledger ledger) {
    if (ledger.isolations().stageOf(id) == Isolation.Stage.REFILLING) {
      return List.of();
    }
    return ledger.fabric().require(id).links().values().stream()
        .map(link -> link.peer().switchId())
        .filter(ledger.isolatedSwitches().closing()::contains)
        .filter(neighbour -> !ledger.isolatedSwitches().contains(neighbour))
        .map(SwitchId::value)
        .distinct()
        .toList();
  }

  private static String messageOf(Isolation isolation) {
    String id = isolation.getSwitch();
    return switch (isolation.getStage()) {
      case LEAVING ->
          id
              + " is about to be isolated. The routes are going around it, which takes the agent of each"
              + " neighbour that sends through it. Bring back any that is away, or isolate its switch too."
              + " It also waits while it is the last way between hosts, or has a peering between them";
      case REFILLING ->
          id + " has come back blank. Its links are open, and it is getting its rules";
      case AWAITING_REBOOT ->
          ("%s is isolated, and can be rebooted or switched off. It returns by itself afterwards."
                  + " To take it back without that: hitless switch return %s")
              .formatted(id, id);
      case OUT, RETURNING, IN, UNRECOGNIZED ->
          "%s is isolated%s. Commits go on without it, and it returns by itself once its tables are right"
              .formatted(
                  id,
                  switch (isolation.getCause()) {
                    case DARK -> ", since it went dark";
                    case COMMIT -> ", since it was silent and a commit asked for that";
                    case OPERATOR, EVICTED, UNRECOGNIZED -> "";
                  });
    };
  }

  static Optional<String> alarmOfLimit(List<SwitchId> dark) {
    if (dark.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ("too many switches are dark for all to be isolated, so commits that need these are refused: %s%s."
                + " Check the power and the cables. To go on without one: hitless switch isolate %s")
            .formatted(
                dark.stream()
                    .limit(MAX_NAMED)
                    .map(SwitchId::value)
                    .collect(Collectors.joining(", ")),
                dark.size() > MAX_NAMED ? " and " + (dark.size() - MAX_NAMED) + " more" : "",
                dark.getFirst()));
  }
}
