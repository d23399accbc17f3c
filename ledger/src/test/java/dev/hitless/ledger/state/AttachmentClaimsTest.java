package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.InterfaceIds;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class AttachmentClaimsTest extends OneSwitchLedger {
  private static final int PORT = InterfaceIds.portsOf("vault").getFirst();
  private static final Attachment VLAN = new Attachment(PORT, 5, Attachment.NO_MAC);

  @Override
  int foundingLevel() {
    return FormatLevel.NINTH_RELEASE;
  }

  private static Slice vault(long mac) {
    return Slice.of(
        new Attachment(
            PORT,
            Attachment.UNTAGGED,
            mac,
            new Addressing(
                List.of(Prefix.parse("10.0.0.1/32")), List.of(), List.of(), false, "vault")));
  }

  @Test
  void aVlanThatRacesAnInterfaceForItsPortDoesNotBegin() {
    raiseLevel(FormatLevel.TENTH_RELEASE);
    commit(ACME, "r1", vault(1));

    ledger.apply(begin(BOLT, "r2", Slice.of(VLAN)));

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
  }

  @Test
  void aVlanThatLevel12LetInIsListedAndStopsNeitherTenant() {
    commit(ACME, "r1", vault(1));
    assertThat(ledger.portUsers().intrusionsOn(LEAF)).isEmpty();
    commit(BOLT, "r2", Slice.of(VLAN));
    raiseLevel(FormatLevel.TENTH_RELEASE);

    commitUnconfirmed(ACME, "r3", Slice.EMPTY);
    collect(ACME, 1);
    commit(ACME, "r4", vault(1));
    commit(ACME, "r5", vault(2));

    assertThat(ledger.tenantOrUnborn(ACME).committed().sliceOn(LEAF)).isEqualTo(vault(2));
    assertThat(new Ledger(store).portUsers().intrusionsOn(LEAF))
        .containsExactly(new PortUsers.Intrusion(LEAF, VLAN, BOLT, ACME))
        .isEqualTo(ledger.portUsers().intrusionsOn(LEAF));
    commit(BOLT, "r6", Slice.EMPTY);
    collect(BOLT, 1);
    assertThat(ledger.portUsers().intrusionsOn(LEAF)).isEmpty();
  }

  @Test
  void aWaveDoesNotBeginIfAnyOfItsStepsHasAnotherTenantsAttachment() {
    raiseLevel(FormatLevel.TENTH_RELEASE);
    LedgerRecord.Builder wave = begin(BOLT, "takes", Slice.of(HOST)).toBuilder();
    wave.getTenantBuilder()
        .getBeginBuilder()
        .addSteps(
            Step.newBuilder()
                .setRequestId("gives-up")
                .setDifference(
                    PackedChanges.pack(new Change.Builder().delete(LEAF, HOST).build(false))));
    commit(ACME, "r1", Slice.of(HOST));

    ledger.apply(wave.build());

    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
  }
}
