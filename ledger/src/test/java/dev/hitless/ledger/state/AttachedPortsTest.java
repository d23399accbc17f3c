package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.agent.KnownPorts;
import org.junit.jupiter.api.Test;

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

  private KnownPorts portsBeside(TenantId tenant) {
    return ledger.portsBeside(ledger.tenantOrUnborn(tenant), LEAF).orElseThrow();
  }
}
