package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.RestoreRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredSourceTest extends OneSwitchLedger {
  @Test
  void aVersionThatARestoreMakesHasTheSourceOfTheOneItGoesBackTo() {
    LedgerRecord.Builder begin = begin(ACME, "r", rules(1, 2)).toBuilder();
    begin
        .getTenantBuilder()
        .getBeginBuilder()
        .getStepsBuilder(0)
        .getProvenanceBuilder()
        .setSource("tenant: acme");
    ledger.apply(begin.build());
    ledger.apply(record(ACME, record -> record.setCommit(Commit.getDefaultInstance())));

    restoreSkippingTo(1_000);
    restoreSkippingTo(2_000);

    Tenant acme = ledger.tenantOrUnborn(ACME);
    assertThat(acme.version()).isEqualTo(new Version(2_000));
    assertThat(ledger.archive().provenance(acme, acme.version()))
        .map(Provenance::getSource)
        .hasValue("tenant: acme");
  }

  @Test
  void itKeepsWhatIsReservedForThatOnesRollback() {
    commit(ACME, "attach", Slice.of(HOST));
    commitUnconfirmed(ACME, "detach", rules(1, 2));

    restoreSkippingTo(1_000);
    restoreSkippingTo(2_000);

    Policy greedy =
        new Policy.Builder()
            .add(LEAF, Slice.of(HOST), new Version(2_000))
            .build(new Version(2_000));
    assertThat(List.of(ledger, new Ledger(store)))
        .allMatch(each -> each.obstacleTo(Tenant.unborn(BOLT), greedy, List.of(LEAF)).isPresent());
  }

  private void restoreSkippingTo(int number) {
    var accept = AcceptLedger.newBuilder().setEpoch(number).setVersion(number).setRevision(number);
    var admin =
        AdminRecord.newBuilder().setReadRevision(ledger.adminRevision()).setAcceptLedger(accept);
    ledger.apply(LedgerRecord.newBuilder().setAdmin(admin).build());
    var restore =
        RestoreRecord.newBuilder()
            .setEpoch(ledger.ownership().epoch().value())
            .addRenewed(ledger.tenantOrUnborn(ACME).number().value())
            .setFinished(true);
    ledger.apply(LedgerRecord.newBuilder().setAuthor("c1").setRestore(restore).build());
  }
}
