package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.hitless.policy.Action;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Refusal;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RewiringTest extends OneSwitchLedger {
  private static final SwitchId SPINE = new SwitchId("spine");

  private Optional<String> cable(int... ports) {
    var fabric = new Fabric.Builder().add(LEAF, 10_000, false).add(SPINE, 10_000, false);
    for (int port : ports) {
      fabric.link(new Port(LEAF, port), new Port(SPINE, port), false);
    }
    return putFabric(fabric).map(Refusal::getMessage);
  }

  private static Slice sendingTo(int port) {
    return Slice.of(new Rule(1, Match.ALL, new Action.Output(port, 0, -1)));
  }

  @Test
  void aLinkStaysUntilTheLastVersionThatUsesItIsCollected() {
    cable(49, 50);
    commit(ACME, "a", sendingTo(49));
    commit(ACME, "b", sendingTo(50));
    assertThat(cable(50).orElseThrow()).contains("ports [49] of leaf are used by tenants acme");

    collect(ACME, 1);
    assertThat(cable(50)).isEmpty();
    assertThat(cable()).isPresent();
  }

  @Test
  void aRefusalNamesOnlyThePortsThatAreUsed() {
    cable(49, 50);
    commit(ACME, "a", sendingTo(49));

    assertThat(cable().orElseThrow()).contains("ports [49] of leaf");
  }

  @Test
  void theStoreHoldsTheFabricAsItWasLastEdited() {
    cable(49, 50);
    cable(50, 51);
    assertThat(new Ledger(store).fabric().switches())
        .containsExactlyElementsOf(ledger.fabric().switches());
    putFabric(new Fabric.Builder().add(LEAF, 7, true));
    assertThat(new Ledger(store).fabric().switches())
        .containsExactlyElementsOf(ledger.fabric().switches());
  }

  @Test
  void anOpenWaveKeepsItsLink() {
    cable(49);
    ledger.apply(begin(ACME, "a", sendingTo(49)));
    assertThat(cable()).isPresent();
  }

  @Test
  void aPortWithAnAttachmentCannotBeCabled() {
    commit(ACME, "a", Slice.of(HOST));
    assertThat(cable(HOST.port()).orElseThrow()).contains("tenants acme");
    assertThat(cable(HOST.port() + 1)).isEmpty();
  }

  /** Reading a tenant's slice allocates, which unlike time doesn't depend on the machine. */
  @Test
  void movingAnUnusedLinkReadsNoTenant() {
    int tenants = 4_000;
    cable(49, 50);
    for (int each = 0; each < tenants; each++) {
      commit(new TenantId("t" + each), "a", sendingTo(49));
    }
    cable(49, 51);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Optional<String> refusal = cable(49, 52);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(refusal).isEmpty();
    assertThat(bytes / tenants).isLessThan(16);
  }
}
