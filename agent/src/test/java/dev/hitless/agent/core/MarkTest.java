package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.MarkEntry;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Release;
import dev.hitless.wire.agent.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger's mark in the tables, and the release from quarantine. */
class MarkTest {
  private final Rig rig = new Rig();

  @Test
  void theHighestMarkGoesInTheWritesOwnBundleAndNoWriteIsRejectedForItsMark() {
    Rig.Running agent = rig.serving();
    int bundles = rig.bundles;

    assertThat(writeUnder(agent, mark(1, 9), 7).hasWritten()).isTrue();
    assertThat(writeUnder(agent, mark(1, 8), 8).hasWritten()).isTrue();

    assertThat(rig.bundles).isEqualTo(bundles + 2);
    assertThat(MarkEntry.among(rig.flows())).isEqualTo(mark(1, 9));
  }

  @Test
  void theMarkOutlivesTheAgentAndItsDiskAndARestartRewritesNothing() {
    writeUnder(rig.serving(), mark(1, 9), 7);
    int flowMods = rig.flowMods;
    rig.storedEpoch = 0;

    Rig.Running next = rig.starting();
    next.ask(Examples.survey(1, Rig.CAPACITY).setMark(mark(1, 20)));
    writeUnder(next, mark(1, 21), 7);
    next.rereadAll();

    assertThat(next.reports.getFirst().getHello().getMark()).isEqualTo(mark(1, 9));
    assertThat(rig.flowMods).isEqualTo(flowMods);
  }

  @Test
  void aSealOutlivesTheAgentToo() {
    Mark sealed = mark(1, 9).toBuilder().setSeal((1L << 48) - 3).build();
    writeUnder(rig.serving(), sealed, 7);

    Rig.Running next = rig.starting();
    next.ask(Examples.survey(1, Rig.CAPACITY));

    assertThat(next.reports.getFirst().getHello().getMark()).isEqualTo(sealed);
  }

  @Test
  void aChangeOfTheFabricLeavesItsMarkToo() {
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY).setMark(mark(1, 9));
    survey.getSurveyBuilder().setRevision(99);
    rig.serving().ask(survey);

    assertThat(MarkEntry.among(rig.flows())).isEqualTo(mark(1, 9));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, Long.MIN_VALUE})
  void aReleaseLowersTheEpochAndNothingThatWaitedGetsThrough(long stray) {
    rig.storedEpoch = stray;
    Rig.Running agent = rig.starting();
    agent.tell(new Event.StreamOpened(2, "c2"));
    assertThat(agent.ask(Examples.survey(5, Rig.CAPACITY)).hasFenced()).isTrue();

    agent.send(1, release(stray, 5));
    long waited = agent.send(2, Examples.survey(5, Rig.CAPACITY));
    agent.settle();

    assertThat(rig.storedEpoch).isEqualTo(5);
    assertThat(agent.answerTo(waited)).isEmpty();
    assertThat(agent.seen).filteredOn(Effect.EndStream.class::isInstance).hasSize(2);

    agent.tell(new Event.StreamOpened(1, "c1"));
    assertThat(agent.ask(Examples.survey(4, Rig.CAPACITY)).hasFenced()).isTrue();
    assertThat(agent.ask(Examples.survey(5, Rig.CAPACITY)).hasSurveyed()).isTrue();
  }

  @Test
  void aReleasedSwitchClaimsNoRevisionThatARestoreWouldDisbelieve() {
    Rig.Running agent = rig.serving();
    Order.Builder release = release(1, 5);
    release.getReleaseBuilder().setMark(MarkEntry.among(rig.flows()));
    agent.send(1, release);
    agent.settle();
    agent.reports.clear();
    agent.tell(new Event.StreamOpened(1, "c1"));
    agent.ask(Examples.survey(5, Rig.CAPACITY));

    assertThat(agent.reports.getFirst().hasHello()).isTrue();
    assertThat(agent.reports.getFirst().getHello().getHighest().getRevision()).isZero();
  }

  @Test
  void theMarkOfAReleaseThatWasNeverAnsweredIsNotTakenForASuccessors() {
    Rig.Running agent = rig.serving();
    Order.Builder release = release(1, 5);
    release.getReleaseBuilder().setMark(MarkEntry.among(rig.flows()));
    agent.send(1, release);
    agent.runUntil(Effect.Apply.class::isInstance);
    rig.tables.apply(List.of(FlowMod.add(MarkEntry.of(release.getMark()))));
    Rig.Running again = agent.reconnected();
    again.settle();

    assertThat(again.seen).doesNotContain(new Effect.Replaced());
    assertThat(again.reports).anyMatch(Report::hasHello);
  }

  @Test
  void aNewAgentSaysWhichLinksItFoundOpen() {
    rig.serving();
    Rig.Running next = rig.starting();
    next.ask(Examples.survey(1, Rig.CAPACITY));

    assertThat(next.reports.getFirst().getHello().getLinkPortsList())
        .isNotEmpty()
        .hasSameElementsAs(Examples.survey(1, Rig.CAPACITY).getSurvey().getLinkPortsList());
  }

  @Test
  void aLateReleaseIsDeclined() {
    rig.storedEpoch = 7;

    assertThat(rig.serving().ask(release(500, 5)).hasDeclined()).isTrue();
    assertThat(rig.storedEpoch).isEqualTo(7);
  }

  private static Order.Builder release(long stray, long epoch) {
    return Order.newBuilder()
        .setEpoch(epoch)
        .setMark(mark(epoch, 30))
        .setRelease(Release.newBuilder().setEpoch(stray).setClusterId(Rig.CLUSTER.value()));
  }

  private static Report writeUnder(Rig.Running agent, Mark mark, int tenant) {
    return agent.ask(write(1, tenant, settled(1, forwarding(0, 1))).setMark(mark));
  }

  private static Mark mark(long epoch, long position) {
    return Mark.newBuilder()
        .setEpoch(epoch)
        .setPosition(position)
        .setEpochHash(-3)
        .setRecordHash((int) -position)
        .build();
  }
}
