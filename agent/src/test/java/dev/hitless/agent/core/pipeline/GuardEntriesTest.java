package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.api.MatchSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuardEntriesTest {
  private static final MatchSpec SMB = MatchSpec.newBuilder().setIpProto(6).setDstPort(445).build();
  private static final GuardSet SET =
      GuardSet.newBuilder()
          .addGuards(Guard.newBuilder().setName("all").addDeny(SMB).addDeny(SMB))
          .addGuards(Guard.newBuilder().setName("some").addDeny(SMB).addTenants(7).addTenants(8))
          .build();

  private final List<Flow> flows = GuardEntries.of(SET).flows();

  @Test
  void theyAreAsManyAsTheLedgerCountsAndReadBack() {
    assertThat(flows)
        .hasSize(GuardSpecs.entryCount(SET.getGuardsList()))
        .allMatch(GuardEntries::isAt);
    assertThat(GuardEntries.read(flows)).isEqualTo(SET.getGuardsList());
  }

  @Test
  void aStrangersEntryInTheirPlaceHasTheFixturesReadWhateverItsCookie() {
    assertThat(flows)
        .map(flow -> new InstalledTables().partAt(flow.table(), flow.match()))
        .containsOnly(TablePartition.FIXTURES);
  }
}
