package dev.hitless.controller.service;

import com.google.protobuf.ByteString;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.decider.Desk;
import dev.hitless.controller.link.AgentLink;
import dev.hitless.controller.reach.Surveys;
import dev.hitless.ledger.log.ReplicatedLog;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Survey;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RestorePlan;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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
  private static final Duration REMOVAL_PATIENCE = Duration.ofMinutes(1);

  /** A packet that was stamped with a lost version must be gone before its tenant is back. */
  private static final Duration PACKETS_IN_FLIGHT = Duration.ofSeconds(1);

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
    int shardCount = parts.desk().read(Ledger::ownership).shardCount();
    var comparison =
        new SliceComparison(Paging.tenantsAfter(parts.desk(), Optional.empty()), shardCount);
    RestorePlan.Builder plan = plan(comparison, echoes).setHighestSwitchEpoch((int) highest);
    if (request.getConfirm()) {
      withdraw(comparison, echoes);
      long target = Math.max(highest, epoch()) + EPOCH_MARGIN;
      OwnershipEdits.amend(parts, map -> map.epoch().value() >= target, map -> map.again(target));
      CoreAnswers.administer(
          parts.desk(), AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey(HOLD)));
    }
    return plan.setLedgerEpoch((int) epoch()).setResumed(request.getConfirm()).build();
  }

  private RestorePlan.Builder plan(SliceComparison comparison, Map<SwitchId, Echoed> echoes) {
    Fabric fabric = parts.desk().read(Ledger::fabric);
    var plan = RestorePlan.newBuilder();
    for (Fabric.Switch each : fabric.switches()) {
      Echoed echoed = echoes.get(each.id());
      parts
          .agents()
          .find(each.id())
          .flatMap(
              link ->
                  Optional.ofNullable(echoed)
                      .flatMap(
                          e ->
                              comparison.of(
                                  link,
                                  e,
                                  parts.desk().peek(core -> core.ledger().digestKey(each.id())))))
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

  /**
   * Repair goes switch by switch, which is no versioned update. So a tenant that is to change first
   * leaves every switch: until it is back its packets are dropped, and none sees both policies.
   */
  private void withdraw(SliceComparison comparison, Map<SwitchId, Echoed> echoes) {
    List<CompletableFuture<Optional<Report>>> answers = new ArrayList<>();
    comparison
        .slicesOfDifferingTenants()
        .forEach(
            (id, tenants) -> {
              AgentLink link = parts.agents().find(id).orElseThrow(Restoration::interrupted);
              long epoch = Objects.requireNonNull(echoes.get(id)).getEpoch();
              Survey.Builder survey =
                  parts.desk().peek(core -> Surveys.orderFor(core.ledger(), id));
              answers.add(
                  link.ask(Order.newBuilder().setEpoch(epoch).setSurvey(survey), REMOVAL_PATIENCE));
              for (TenantNumber tenant : tenants) {
                var removal = Write.newBuilder().setTenant(tenant.value());
                answers.add(
                    link.ask(
                        Order.newBuilder().setEpoch(epoch).setWrite(removal), REMOVAL_PATIENCE));
              }
            });
    if (!answers.stream()
        .map(CompletableFuture::join)
        .allMatch(
            answer -> answer.filter(done -> done.hasWritten() || done.hasSurveyed()).isPresent())) {
      throw interrupted();
    }
    new CompletableFuture<>()
        .completeOnTimeout(true, PACKETS_IN_FLIGHT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static ProblemException interrupted() {
    return ProblemException.askLater("a switch stopped answering, so the restore is still held");
  }

  private long epoch() {
    return parts.desk().read(Ledger::ownership).epoch().value();
  }
}
