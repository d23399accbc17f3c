package dev.hitless.agent.core.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import org.junit.jupiter.api.Test;

class LearnedMacsTest {
  private static final long MAC = 0x5254_0000_0002L;

  private final InstalledTables tables = new InstalledTables();
  private final LearnedMacs macs = new LearnedMacs(tables);

  @Test
  void whatWasLearntStaysUntilNoLiveVersionNeedsIt() {
    var learning = new Addressing(List.of(Prefix.parse("10.0.0.2")), List.of(), List.of(), true);
    Slice before = Slice.of(new Attachment(2, 20, Attachment.NO_MAC, learning));
    Slice after = Slice.of(new Attachment(2, 20, MAC));
    hold(Examples.live(1, before));
    macs.hear(new PortFrame(2, Arp.request(20, MAC, Examples.address(2), Examples.address(1))));
    assertThat(macs.takeStale()).isTrue();

    hold(Examples.live(2, before, after));
    assertThat(macs.addTo(List.of())).isNotEmpty();

    hold(Examples.settled(2, after));
    assertThat(macs.addTo(List.of())).isEmpty();
  }

  private void hold(LiveSlice live) {
    tables.put(new TenantNumber(7), InstalledSlice.of(PlacedSlice.ABSENT.next(live, Examples.KEY)));
    macs.onCheck();
    macs.takeStale();
  }
}
