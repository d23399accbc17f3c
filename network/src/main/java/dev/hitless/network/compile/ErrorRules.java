package dev.hitless.network.compile;

import static dev.hitless.policy.Match.ANY;

import dev.hitless.network.compile.StagePlan.Kind;
import dev.hitless.network.compile.StagePlan.Part;
import dev.hitless.network.compile.StagePlan.Step;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Condition;
import dev.hitless.policy.MatchField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Which ICMP errors each step of one switch decides about. An error is judged like the request of
 * the connection that it quotes, by the first step that covers that connection's protocol and port.
 */
final class ErrorRules {
  private final Map<Step, List<Condition>> errors = new HashMap<>();

  ErrorRules(List<Part> parts) {
    for (Kind kind : List.of(Kind.TRACKED_REPLIES, Kind.REQUESTS)) {
      var allowedLater = new HashSet<Integer>();
      parts.stream()
          .filter(part -> part.kind() == kind)
          .flatMap(part -> part.steps().stream())
          .toList()
          .reversed()
          .forEach(step -> add(kind, step, allowedLater));
    }
  }

  /** A denial needs an entry only where a later step would let its errors pass. */
  private void add(Kind kind, Step step, Set<Integer> allowedLater) {
    int protocol = step.clause().service().protocol();
    boolean matters =
        step.clause().allow()
            ? step.clause().tracked()
            : allowedLater.contains(protocol)
                || allowedLater.contains(ANY)
                || (protocol == ANY && !allowedLater.isEmpty());
    if (matters) {
      conditions(kind == Kind.TRACKED_REPLIES, step.clause().service())
          .ifPresent(conditions -> errors.put(step, conditions));
      if (step.clause().allow()) {
        allowedLater.add(protocol);
      }
    }
  }

  /** Beside the step's sides. Empty if it decides about no error. */
  Optional<List<Condition>> of(Step step) {
    return Optional.ofNullable(errors.get(step));
  }

  /**
   * @param isReply whether the service is that of a connection's replies
   */
  private static Optional<List<Condition>> conditions(boolean isReply, Service service) {
    var conditions = new ArrayList<Condition>();
    conditions.add(Condition.of(MatchField.REPLY, isReply ? 1 : 0));
    conditions.add(Condition.of(MatchField.RELATED, 1));
    if (service.protocol() != ANY) {
      conditions.add(Condition.of(MatchField.CONNECTION_PROTO, service.protocol()));
    }
    if (service.isIcmp()) {
      // Of the exchanges of ICMP that a tracker remembers, only an echo's errors get an entry.
      return service.coversEchoes(service.protocol()) ? Optional.of(conditions) : Optional.empty();
    }
    int port = isReply ? service.srcPort() : service.dstPort();
    if (port != ANY) {
      conditions.add(new Condition(MatchField.CONNECTION_PORT, port, port + service.morePorts()));
    }
    return Optional.of(conditions);
  }
}
