package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Beside its rule for IPv6, acme's three attachments take six of the ten entries. */
class TwinUsageTest extends OneSwitchLedger {
  @BeforeEach
  void commitWithIpv6() {
    var put = Items.newBuilder();
    RuleSpec.Builder rule = put.addRulesBuilder().setSwitch(LEAF.value()).setPriority(1);
    rule.getMatchBuilder().setIpDst("fd00::1");
    rule.getActionBuilder().setDrop(true);
    Change ipv6 = PolicyReader.read(put.build(), Items.getDefaultInstance(), false);
    commit(ACME, "first", hosts(1, 3).with(ipv6.edits().firstEntry().getValue().put()));
  }

  @Test
  void twinsKeepTheirRoomUntilTheDeletionOfTheirRuleIsConfirmed() {
    commitUnconfirmed(ACME, "plain", hosts(1, 3));
    collect(ACME, 1);

    ledger.apply(begin(BOLT, "greedy", hosts(2, 5)));
    assertThat(ledger.tenantOrUnborn(BOLT).open()).isEmpty();
    commit(BOLT, "modest", hosts(2, 4));

    commit(ACME, "confirmation", hosts(1, 3));
    commit(BOLT, "later", hosts(2, 7));
    assertThat(ledger.use(LEAF).attachments()).isEqualTo(10);
  }

  @Test
  void aCapacityCannotBeLoweredBelowThem() {
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 5, false))).isPresent();
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 6, false))).isEmpty();
  }

  private static Slice hosts(int port, int count) {
    return Slice.of(
        IntStream.rangeClosed(1, count)
            .mapToObj(vlan -> new Attachment(port, vlan, Attachment.NO_MAC))
            .toList());
  }
}
