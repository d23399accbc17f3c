package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.KnownPorts;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachedPortsTest extends OneSwitchLedger {
  private static final Attachment SAME_PORT = new Attachment(1, 11, Attachment.NO_MAC);
  private static final Attachment OTHER_PORT = new Attachment(2, 11, Attachment.NO_MAC);

  @Test
  void aPortIsNotNewWhileAnotherTenantHasCommittedToIt() {
    commit(ACME, "a", Slice.of(HOST));
    ledger.apply(begin(BOLT, "b", Slice.of(SAME_PORT, OTHER_PORT)));

    assertThat(portsBeside(BOLT).getUsedList()).containsExactly(1);
    assertThat(ledger.portsBeside(ledger.tenantOrUnborn(ACME), LEAF)).isEmpty();
  }

  @Test
  void aPortIsNewToBothOfTwoTenantsThatComeToItTogether() {
    ledger.apply(begin(ACME, "a", Slice.of(HOST)));
    ledger.apply(begin(BOLT, "b", Slice.of(SAME_PORT, OTHER_PORT)));

    assertThat(portsBeside(ACME).getUsedList()).containsExactly(2);
    assertThat(portsBeside(BOLT).getUsedList()).isEmpty();
  }

  @Test
  void aPortThatARollbackMayNeedIsKeptFromOtherTenants() {
    commit(ACME, "a", Slice.of(HOST));
    commitUnconfirmed(ACME, "b", rules(1, 2));
    collect(ACME, 1);

    ledger.apply(begin(BOLT, "c", Slice.of(SAME_PORT)));

    assertThat(portsBeside(BOLT).getReturningList()).containsExactly(1);
    assertThat(portsBeside(BOLT).getRolledBackList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPortHasPassedOnIfAnotherTenantCameOnlyAfterTheUnconfirmedCommit(boolean cameAfter) {
    commit(ACME, "a", Slice.of(HOST, OTHER_PORT));
    commit(BOLT, "b", cameAfter ? rules(1, 2) : Slice.of(SAME_PORT));
    commitUnconfirmed(ACME, "c", rules(1, 2));
    commit(BOLT, "d", Slice.of(SAME_PORT));
    LedgerRecord.Builder rollback = begin(ACME, "e", Slice.of(HOST, OTHER_PORT)).toBuilder();
    Step.Builder step = rollback.getTenantBuilder().getBeginBuilder().getStepsBuilder(0);
    step.getProvenanceBuilder().setRollbackTo(1);

    ledger.apply(rollback.build());

    assertThat(portsBeside(ACME).getPassedOnList()).isEqualTo(cameAfter ? List.of(1) : List.of());
  }

  @Test
  void aRollbackOnOtherPathsBringsItsPortsBackToo() {
    LedgerRecord.Builder rollback = begin(ACME, "a", Slice.of(HOST)).toBuilder();
    Step.Builder step = rollback.getTenantBuilder().getBeginBuilder().getStepsBuilder(0);
    step.getProvenanceBuilder().setRerouted(true);

    ledger.apply(rollback.build());

    assertThat(portsBeside(ACME).getRolledBackList()).containsExactly(1);
  }

  private KnownPorts portsBeside(TenantId tenant) {
    return ledger.portsBeside(ledger.tenantOrUnborn(tenant), LEAF).orElseThrow();
  }
}
