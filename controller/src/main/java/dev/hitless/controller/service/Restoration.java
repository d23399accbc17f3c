package dev.hitless.controller.service;

import com.google.protobuf.ByteString;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.decider.Desk;
import dev.hitless.ledger.log.ReplicatedLog;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RestorePlan;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.OwnershipRecord;
import dev.hitless.wire.ledger.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Optional;

/**
 * Backups, and the way back from one. A restored ledger may be behind the fabric, so it carries a
 * hold: no controller writes to any switch until an operator has seen what would change.
 */
public final class Restoration {
  static final String NOTICE =
      "the ledger was restored from a backup, and writes to no switch until the restore is"
          + " confirmed: see hitless restore";

  private static final String HOLD = "restoring";
  private static final Duration BACKUP_PATIENCE = Duration.ofMinutes(10);
  private static final DateTimeFormatter BACKUP_NAME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final int MOST_ATTEMPTS = 10;

  /** Room for a switch that can't be asked now, and that has seen later epochs than the rest. */
  private static final long EPOCH_MARGIN = 10_000;

  private final Parts parts;

  Restoration(Parts parts) {
    this.parts = parts;
  }

  /** Fills an empty folder. Every founder that does this from one backup gets the same state. */
  public static void seed(Path backup, Path ledgerDirectory) throws IOException {
    ReplicatedLog.seed(backup, ledgerDirectory, Restoration::hold);
  }

  private static void hold(Store store) {
    var ledger = new Ledger(store);
    var hold =
        AdminRecord.newBuilder()
            .setReadRevision(ledger.adminRevision())
            .setSetting(
                Setting.newBuilder().setKey(HOLD).setValue(ByteString.copyFromUtf8("held")));
    ledger.apply(LedgerRecord.newBuilder().setAdmin(hold).build());
  }

  public static boolean isHeld(Ledger ledger) {
    return ledger.setting(HOLD).isPresent();
  }

  Backup backUp() {
    Path directory = parts.backups().resolve(BACKUP_NAME.format(Instant.now())).toAbsolutePath();
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Desk.await(parts.log().backUp(directory), BACKUP_PATIENCE);
    return Backup.newBuilder()
        .setController(parts.self().value())
        .setDirectory(directory.toString())
        .build();
  }

  RestorePlan finish(FinishRestoreRequest request) {
    if (!parts.desk().read(Restoration::isHeld)) {
      throw new ProblemException(Problem.Reason.CONFLICT, "no restore is waiting to be confirmed");
    }
    Map<SwitchId, Echoed> echoes = Switches.echo(parts.agents().all());
    long highest = echoes.values().stream().mapToLong(Echoed::getEpoch).max().orElse(0);
    RestorePlan.Builder plan = plan(echoes).setHighestSwitchEpoch((int) highest);
    if (request.getConfirm()) {
      raiseEpoch(Math.max(highest, epoch()) + EPOCH_MARGIN);
      Answers.administer(
          parts.desk(), AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey(HOLD)));
    }
    return plan.setLedgerEpoch((int) epoch()).setResumed(request.getConfirm()).build();
  }

  private RestorePlan.Builder plan(Map<SwitchId, Echoed> echoes) {
    Fabric fabric = parts.desk().read(Ledger::fabric);
    int shardCount = parts.desk().read(Ledger::ownership).shardCount();
    var comparison =
        new SliceComparison(Paging.tenantsAfter(parts.desk(), Optional.empty()), shardCount);
    var plan = RestorePlan.newBuilder();
    for (Fabric.Switch each : fabric.switches()) {
      Echoed echoed = echoes.get(each.id());
      parts
          .agents()
          .find(each.id())
          .flatMap(link -> Optional.ofNullable(echoed).flatMap(e -> comparison.of(link, e)))
          .ifPresentOrElse(
              rewrite -> {
                if (rewrite.getChangedTenantsCount() + rewrite.getUnknownSlices() > 0) {
                  plan.addRewrites(rewrite);
                }
              },
              () -> plan.addUnreachableSwitches(each.id().value()));
    }
    return plan;
  }

  private void raiseEpoch(long target) {
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      Ownership map = parts.desk().read(Ledger::ownership);
      if (map.epoch().value() >= target) {
        return;
      }
      var same =
          OwnershipRecord.newBuilder()
              .setReadEpoch(map.epoch().value())
              .setEpoch(target)
              .addAllMembers(map.members().values());
      map.owners().forEach(owner -> same.addOwners(owner.value()));
      var record =
          LedgerRecord.newBuilder()
              .setAuthor(parts.self().value())
              .setTimeMs(System.currentTimeMillis())
              .setLevel(map.level())
              .setOwnership(same);
      parts.log().append(record.build().toByteArray());
    }
    throw ProblemException.askLater("shards are moving, and the epoch couldn't be raised");
  }

  private long epoch() {
    return parts.desk().read(Ledger::ownership).epoch().value();
  }
}
