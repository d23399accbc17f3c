package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Quarantines;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Quarantine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What alarms and refusals say of a quarantine or a hold: what happened, and what to do. */
public final class QuarantineMessages {
  private static final int MAX_LISTED = 5;

  private QuarantineMessages() {}

  /** Empty if the hold of an unproven start waits for no switch. */
  public static Optional<String> ofAwaitedByHold(List<SwitchId> switches, boolean closesLinks) {
    return Optional.of(switches)
        .filter(all -> !all.isEmpty())
        .map(
            all ->
                "the hold waits for %d of the switches: %s. Bring their agents back. To go on without one, %s: hitless switch evict %s"
                    .formatted(
                        all.size(),
                        all.stream().limit(MAX_LISTED).toList(),
                        closesLinks
                            ? "with its links closed until it returns"
                            : "if the controllers' disks are current or it is switched off",
                        all.getFirst()));
  }

  /** Empty if there are none. */
  public static Optional<String> ofUnheardSinceColdStart(List<SwitchId> switches) {
    return Optional.of(switches)
        .filter(all -> !all.isEmpty())
        .map(
            all ->
                "nothing has been heard from %d of the switches since all controllers started: %s. If the controllers' disks were old, only those may show it. Bring their agents back, or evict them if the disks were current"
                    .formatted(all.size(), all.stream().limit(MAX_LISTED).toList()));
  }

  /** The hold, if there is one, and the first few quarantines. */
  public static List<String> alarms(Quarantines quarantines) {
    var alarms = new ArrayList<String>();
    quarantines.hold().ifPresent(hold -> alarms.add(of(hold)));
    quarantines.current().values().stream().limit(MAX_LISTED).forEach(each -> alarms.add(of(each)));
    int more = quarantines.current().size() - MAX_LISTED;
    if (more > 0) {
      alarms.add(more + " more switches are quarantined: hitless switch list --quarantined");
    }
    if (!quarantines.unheard().isEmpty()) {
      alarms.add(ofUnheard(quarantines.unheard()));
    }
    return List.copyOf(alarms);
  }

  private static String ofUnheard(Set<SwitchId> switches) {
    return ("the controllers started without a proof that their disks are current, and went on"
            + " without hearing %d of the switches: %s. If the disks were old, only those may show"
            + " it, so their links stay closed until they have been compared. Bring their agents"
            + " back, or take them out of the fabric")
        .formatted(switches.size(), switches.stream().limit(MAX_LISTED).toList());
  }

  public static String of(Quarantine quarantine) {
    String id = quarantine.getSwitch();
    String advice =
        switch (quarantine.getReason()) {
          case EPOCH_AHEAD, UNRECOGNIZED ->
              "Its agent's folder may be from another cluster. No commit is lost by: hitless switch release "
                  + id;
          case UNKNOWN_MARK ->
              "The ledger may have lost commits, so look for newer disks of the controllers first."
                  + (quarantine.getOnlyTold()
                      ? " This switch holds none of them. To go on: hitless switch release "
                      : " To give up what only this switch holds: hitless switch release --overwrite ")
                  + id;
          case OTHER_CLUSTER ->
              "Check which switch its agent is connected to. To erase the other cluster's rules:"
                  + " hitless switch release --overwrite "
                  + id;
        };
    return "switch %s is quarantined, and nothing is written to it: %s. %s"
        .formatted(id, quarantine.getEvidence(), advice);
  }

  public static String of(Hold hold) {
    String choices =
        ". If the controllers have newer disks, start them from those. To go back to this ledger:"
            + " hitless restore. If it is a false alarm: hitless cluster resume";
    return "the cluster is held, and takes no commits, because "
        + switch (hold.getCause()) {
          case RESTORED ->
              "the ledger was restored from a backup. To see and confirm what would change: hitless restore";
          case SWITCHES_AHEAD, UNRECOGNIZED ->
              "switches have seen what the ledger has not (hitless switch list --quarantined), so it may have lost commits"
                  + choices;
          case FORCED_START ->
              "it was started by force, and may have lost commits. To see and confirm what would change: hitless restore";
          case UNPROVEN_START ->
              "most controllers started without a proof that their disks are current, as after a reboot. The hold ends by itself once every switch has been heard or evicted. To see which are missing, use the first admin token: hitless cluster status";

          case RESTORING ->
              "a restore is taking the tenants back to the ledger's policies. If that lasts, see which switch it waits for: hitless restore";
          case OPERATOR -> "an administrator asked for it. To end the hold: hitless cluster resume";
        };
  }
}
