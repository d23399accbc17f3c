package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Abort;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Progress;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The token ana may have two tenants, 10,000 bytes, and five of the switch's ten rules. */
class TokenUseTest extends OneSwitchLedger {
  private static final Retention LIMITS =
      Archive.USUAL_RETENTION.toBuilder()
          .setMs(60_000)
          .setVersions(1)
          .setTokenTenants(2)
          .setTokenBytes(10_000)
          .build();
  private static final TenantId THIRD = new TenantId("third");

  private int requests;

  @Test
  void wavesThatRaceShareOneShareOfTheTable() {
    LedgerRecord later = beginAsAna(BOLT, rules(1, 4), 0, 0);
    ledger.apply(beginAsAna(ACME, rules(1, 4), 0, 0));
    ledger.apply(later);

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
    assertThat(boundOn(BOLT, rules(1, 4))).map(Blocker::passing).hasValue(true);
    assertThat(boundOn(BOLT, rules(1, 3))).isEmpty();
  }

  @Test
  void wavesThatRaceBeginNoMoreTenantsThanAllowed() {
    List.of(ACME, BOLT, THIRD).stream()
        .map(id -> beginAsAna(id, Slice.EMPTY, 0, 0))
        .toList()
        .forEach(ledger::apply);

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isPresent();
    assertThat(ledger.tenantOrUnborn(THIRD).open()).isEmpty();
    assertThat(boundOn(THIRD, Slice.EMPTY)).isPresent();
  }

  @Test
  void norDoWavesThatBringDeletedTenantsBack() {
    List.of(ACME, BOLT, THIRD).forEach(id -> createAndDelete(id, 0));

    List.of(ACME, BOLT, THIRD).forEach(id -> ledger.apply(beginAsAna(id, Slice.EMPTY, 1, 0)));

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isPresent();
    assertThat(ledger.tenantOrUnborn(THIRD).open()).isEmpty();
    ledger.apply(record(BOLT, record -> record.setAbort(Abort.getDefaultInstance())));
    assertThat(boundOn(THIRD, Slice.EMPTY)).isEmpty();
  }

  @Test
  void aTenantWhoseFirstWaveFailsCountsOnlyOnceItIsMade() {
    commitAsAna(ACME, Slice.EMPTY, 0, 0);
    ledger.apply(beginAsAna(BOLT, Slice.EMPTY, 0, 0));
    ledger.apply(record(BOLT, record -> record.setAbort(Abort.getDefaultInstance())));
    assertThat(boundOn(THIRD, Slice.EMPTY)).isEmpty();

    commitAsAna(BOLT, Slice.EMPTY, 0, 0);
    assertThat(ledger.tenantOrUnborn(BOLT).isDeleted()).isFalse();
    assertThat(boundOn(THIRD, Slice.EMPTY)).isPresent();
  }

  @Test
  void aDeletedTenantCountsUntilItsDeletionIsConfirmed() {
    commitAsAna(ACME, Slice.EMPTY, 0, 0);
    createAndDelete(BOLT, 60_000);
    assertThat(boundOn(THIRD, Slice.EMPTY)).isPresent();

    commitAsAna(BOLT, Slice.EMPTY, 0, 0);
    assertThat(boundOn(THIRD, Slice.EMPTY)).isEmpty();
  }

  private void createAndDelete(TenantId id, long windowMs) {
    commitAsAna(id, Slice.EMPTY, 0, 0);
    delete(id, windowMs);
  }

  private void delete(TenantId id, long windowMs) {
    LedgerRecord.Builder begin = beginAsAna(id, Slice.EMPTY, 0, windowMs).toBuilder();
    begin
        .getTenantBuilder()
        .getBeginBuilder()
        .getStepsBuilder(0)
        .getProvenanceBuilder()
        .setDeletes(true);
    ledger.apply(begin.build());
    assertThat(ledger.tenantOrUnborn(id).open()).isPresent();
    ledger.apply(record(id, record -> record.setCommit(Commit.getDefaultInstance())));
    assertThat(ledger.tenantOrUnborn(id).isDeleted()).isTrue();
  }

  @Test
  void whatIsKeptForARollbackCountsInTheShare() {
    commitAsAna(ACME, rules(1, 6), 0, 0);
    commitAsAna(ACME, Slice.EMPTY, 0, 60_000);
    collect(ACME, 1);
    assertThat(boundOn(BOLT, rules(1, 2))).map(Blocker::passing).hasValue(false);

    commitAsAna(ACME, Slice.EMPTY, 0, 0);
    assertThat(boundOn(BOLT, rules(1, 6))).isEmpty();
  }

  @Test
  void aTenantThatAnAdministratorMadeLargerCanStillShrink() {
    commit(ACME, "large", rules(1, 9));
    assertThat(boundOn(ACME, rules(1, 10))).isPresent();

    commitAsAna(ACME, rules(1, 8), 0, 0);
    assertThat(boundOn(BOLT, rules(1, 2))).isPresent();
  }

  @Test
  void storedBytesStopCommitsUntilHistoryExpires() {
    commitAsAna(ACME, Slice.EMPTY, 6_000, 0);
    commitAsAna(ACME, Slice.EMPTY, 0, 0);
    commitAsAna(ACME, Slice.EMPTY, 0, 0);
    commitAsAna(BOLT, Slice.EMPTY, 6_000, 0);
    ledger.apply(beginAsAna(BOLT, Slice.EMPTY, 0, 0));
    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
    assertThat(boundOn(BOLT, Slice.EMPTY)).isPresent();

    age(120_000, LIMITS);
    assertThat(boundOn(BOLT, Slice.EMPTY)).isEmpty();
  }

  @Test
  void theyStopNoDeletionOfARuleOrATenant() {
    commitAsAna(BOLT, Slice.EMPTY, 0, 0);
    commitAsAna(ACME, rules(1, 3), 12_000, 0);
    assertThat(boundOn(ACME, rules(2, 4))).isPresent();

    commitAsAna(ACME, rules(1, 2), 0, 0);
    delete(BOLT, 0);
  }

  @Test
  void aDeletedTenantKeepsItsHistoryUntilItsTokenNeedsTheRoom() {
    commitAsAna(ACME, rules(1, 3), 3_000, 0);
    delete(ACME, 0);
    finish(ACME);
    age(120_000, LIMITS);
    Tenant gone = ledger.tenantOrUnborn(ACME);
    assertThat(ledger.archive().policyAt(gone, new Version(1))).isPresent();

    commitAsAna(BOLT, Slice.EMPTY, 7_500, 0);
    delete(BOLT, 0);
    finish(BOLT);
    assertThat(boundOn(THIRD, Slice.EMPTY)).isPresent();
    age(LedgerClock.TICK_MS, LIMITS);

    assertThat(boundOn(THIRD, Slice.EMPTY)).isEmpty();
    assertThat(ledger.archive().policyAt(gone, new Version(1))).isEmpty();
    assertThat(ledger.archive().wasDeletedAt(gone, gone.version())).isTrue();
    assertThat(ledger.archive().provenance(ledger.tenantOrUnborn(BOLT), new Version(1)))
        .as("the history of a tenant that was deleted lately")
        .isPresent();
    commitAsAna(ACME, rules(1, 2), 0, 0);
    assertThat(ledger.archive().policyAt(ledger.tenantOrUnborn(ACME), gone.version())).isPresent();
  }

  private void finish(TenantId id) {
    var progress = Progress.newBuilder().addCollect(1).setCollected(2);
    ledger.apply(record(id, record -> record.setProgress(progress)));
    ledger.apply(record(id, record -> record.setProgress(progress.addConfirmed(LEAF.value()))));
    assertThat(ledger.tenantOrUnborn(id).isUnfinished()).isFalse();
  }

  @Test
  void anAttachmentThatTakesTwoEntriesCountsTwice() {
    var ofIpv6 = new Rule(9, Match.ALL.in(IpVersion.V6), Action.DROP);
    var second = new Attachment(1, 11, Attachment.NO_MAC);
    var third = new Attachment(1, 12, Attachment.NO_MAC);
    assertThat(boundOn(ACME, Slice.of(HOST, second, third))).isEmpty();
    assertThat(boundOn(ACME, Slice.of(HOST, second, third, ofIpv6))).isPresent();

    commitAsAna(ACME, Slice.of(HOST, second, ofIpv6), 0, 0);

    assertThat(boundOn(BOLT, Slice.of(third))).isEmpty();
    assertThat(boundOn(BOLT, Slice.of(third, new Attachment(2, 1, Attachment.NO_MAC)))).isPresent();
  }

  private LedgerRecord beginAsAna(TenantId tenant, Slice policy, int sourceBytes, long windowMs) {
    LedgerRecord.Builder begin = begin(tenant, "r" + ++requests, policy).toBuilder();
    Step.Builder step = begin.getTenantBuilder().getBeginBuilder().getStepsBuilder(0);
    step.setChargedTo("ana").setConfirmWithinMs(windowMs);
    step.getProvenanceBuilder().setSource("x".repeat(sourceBytes));
    return begin.setRetention(LIMITS).build();
  }

  private void commitAsAna(TenantId tenant, Slice policy, int sourceBytes, long windowMs) {
    ledger.apply(beginAsAna(tenant, policy, sourceBytes, windowMs));
    assertThat(ledger.tenantOrUnborn(tenant).open()).isPresent();
    ledger.apply(record(tenant, record -> record.setCommit(Commit.getDefaultInstance())));
  }

  /** A replica that starts from the store must say the same. */
  private Optional<Blocker> boundOn(TenantId id, Slice slice) {
    Optional<Blocker> found = boundOn(ledger, id, slice);
    assertThat(boundOn(new Ledger(store), id, slice)).isEqualTo(found);
    return found;
  }

  private static Optional<Blocker> boundOn(Ledger ledger, TenantId id, Slice slice) {
    Tenant tenant = ledger.tenantOrUnborn(id);
    Policy result = new Policy.Builder().add(LEAF, slice, new Version(99)).build(new Version(99));
    return ledger.boundExceeded(
        "ana", tenant, result, tenant.committed().switchesThatDifferFrom(result), false, LIMITS);
  }
}
