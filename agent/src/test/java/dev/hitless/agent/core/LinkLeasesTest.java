package dev.hitless.agent.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.LeaseEntries;
import dev.hitless.agent.core.pipeline.LinkEntries;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A new agent finds a link that requires its lease. */
class LinkLeasesTest {
  private static final Port OWN = new Port(new SwitchId("leaf-1"), 49);
  private static final long FAR_END = new Port(new SwitchId("spine-1"), 1).address();
  private static final List<Flow> A_PULSE = List.of(LeaseEntries.requiringLease(1));

  private final FlowCache cache = new FlowCache();
  private final Outbox outbox = new Outbox(cache, () -> {});
  private final CablingChecks cablingChecks;

  LinkLeasesTest() {
    var streams = new Streams(outbox, new DirtyPartitions(), cache);
    var served =
        new Identification.Served(new DatapathId(1), new SwitchIdentity(Rig.CLUSTER, 1, 1));
    var identification = new Identification(OWN.switchId(), outbox, streams, served);
    cablingChecks =
        new CablingChecks(OWN.switchId(), outbox, new InstalledTables(), streams, identification);
    cablingChecks.enable(1);
    cablingChecks.leases().enable();
    cablingChecks.recall(
        List.of(
            LinkEntries.answering(OWN, 1, FAR_END),
            LinkEntries.listening(
                OWN.number(), LinkEntries.Trust.PLACED, Event.CarriersCounted.count("eth0", 4)),
            LeaseEntries.ticking(List.of(OWN.number())),
            LeaseEntries.requiringLease(OWN.number())));
  }

  @Test
  void itRenewsTheLeaseOnlyWhileItHasWatchedTheCarrierSinceTheRightPortWasHeard() {
    assertThat(renewsAtACheck()).isFalse();
    echoFrom(OWN.address());
    assertThat(renewsAtACheck()).isFalse();

    echoFrom(FAR_END);
    assertThat(renewsAtACheck()).isTrue();
    cablingChecks.leases().onAgentWoke();
    assertThat(renewsAtACheck()).isFalse();

    echoFrom(FAR_END);
    cablingChecks.onCarrier(OWN.number(), false);
    assertThat(renewsAtACheck()).isFalse();
  }

  @Test
  void aCableThatWasPutBackStaysOpenThoughItAnswersOnlyAfterTheTakeover() {
    count("eth0", 6);
    look(A_PULSE);
    assertThat(cablingChecks.isOpen(OWN.number())).isTrue();

    echoFrom(FAR_END);

    assertThat(renewsAtACheck()).isTrue();
    assertThat(cablingChecks.takeTurn()).isFalse();
    assertThat(cablingChecks.isOpen(OWN.number())).isTrue();
  }

  @Test
  void oneThatWasMovedClosesAsSoonAsItsEchoesAreSeenToHaveStopped() {
    count("eth0", 6);
    look(A_PULSE);

    assertThat(renewsAtACheck()).isFalse();
    look(List.of());

    assertThat(cablingChecks.isOpen(OWN.number())).isFalse();
  }

  @Test
  void anotherInterfaceWithTheLinksNumberIsClosedAtOnce() {
    count("tap0", 4);

    assertThat(cablingChecks.isOpen(OWN.number())).isFalse();
  }

  @Test
  void noLeaseSendsOverALinkThatTheControllersHaveClosed() {
    echoFrom(FAR_END);
    var open = new TreeSet<>(List.of(OWN.number()));
    Flow sending = LeaseEntries.requiringLease(OWN.number());

    assertThat(cablingChecks.addTo(BaseFlows.of(open, open, true))).contains(sending);
    assertThat(cablingChecks.addTo(BaseFlows.of(new TreeSet<>(), new TreeSet<>(), true)))
        .doesNotContain(sending);
  }

  private void count(String interfaceId, long changes) {
    long count = Event.CarriersCounted.count(interfaceId, changes);
    cablingChecks.onCounted(new Event.CarriersCounted(Map.of(OWN.number(), count), 0));
  }

  private void look(List<Flow> found) {
    assertThat(cablingChecks.takeTurn()).isTrue();
    assertThat(outbox.drain()).contains(new Effect.ReadFlows(LeaseEntries.pulseOf(OWN.number())));
    outbox.resume(new Event.FlowsRead(FlowDump.of(found)));
  }

  private boolean renewsAtACheck() {
    cablingChecks.leases().onCheck(true);
    return outbox.drain().contains(new Effect.RenewLeases(List.of(OWN.number())));
  }

  private void echoFrom(long source) {
    byte[] frame = new byte[60];
    frame[0] = 2;
    Headers.write(frame, 6, 6, source);
    Headers.write(frame, Headers.TYPE_AT, Short.BYTES, Field.ETH_TYPE_IPV4);
    cablingChecks.onFrame(new PortFrame(OWN.number(), frame));
  }
}
