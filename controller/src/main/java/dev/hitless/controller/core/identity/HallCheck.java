package dev.hitless.controller.core.identity;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Report;
import java.util.Optional;

/** A hub is believed only about the switches that the fabric puts in its hall. */
public final class HallCheck {
  private HallCheck() {}

  /**
   * Notes in a claim or a hello that a hub of that hall has brought it, whatever it says itself.
   */
  public static Report stamp(Report report, String hubHall) {
    if (!report.hasHello() && !report.hasClaim()) {
      return report;
    }
    Report.Builder stamped = report.toBuilder();
    (report.hasHello() ? stamped.getHelloBuilder().getClaimBuilder() : stamped.getClaimBuilder())
        .setHubHall(hubHall);
    return stamped.build();
  }

  /**
   * Why a hub of that hall may not speak for the switch. One that the fabric lacks gets no orders
   * anyway, and its agent is told so.
   */
  public static Optional<String> against(String hubHall, SwitchId id, Fabric fabric) {
    return fabric
        .find(id)
        .map(Fabric.Switch::hall)
        .filter(hall -> !hall.equals(hubHall))
        .map(
            hall ->
                "%s is in %s, and its agent comes through a hub of hall %s. Correct the agent's options, or run: hitless fabric hall %s %s"
                    .formatted(
                        id, hall.isEmpty() ? "no hall" : "hall " + hall, hubHall, hubHall, id));
  }
}
