package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.deliver;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.tagged;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.softswitch.pipeline.Pipeline;
import dev.hitless.wire.agent.Declined.Cause;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What becomes of orders that have passed the fence. */
class OrdersTest {
  private final Rig rig = new Rig();
  private final Rig.Running agent = rig.serving();

  @Test
  void writesThatWaitTogetherShareABundleAndOneRefusalSparesTheOthers() {
    agent.keepBusy();
    int bundlesBefore = rig.bundles;
    long first = agent.send(1, write(1, 7, settled(1, forwarding(0, 60))));
    long tooLarge = agent.send(1, write(1, 8, settled(1, forwarding(0, 60))));
    long third = agent.send(1, write(1, 9, settled(1, forwarding(0, 40))));
    agent.settle();

    assertThat(rig.bundles - bundlesBefore).isEqualTo(1);
    assertThat(List.of(first, third)).allMatch(id -> agent.answer(id).hasWritten());
    assertThat(agent.answer(tooLarge).getDeclined().getDetail())
        .isEqualTo("has room for 40 more rules and needs 60");
  }

  @Test
  void aSwitchThatLacksAFeatureNamesTheItemAndKeepsWhatItHad() {
    Slice before = forwarding(0, 3);
    agent.ask(write(1, 7, settled(1, before)));
    Set<Flow> flows = rig.flows();
    var ipv6 = new Rule(9, Match.ALL.in(IpVersion.V6), Action.DROP);

    assertThat(
            agent
                .ask(write(1, 7, settled(2, before.with(Slice.of(ipv6)))))
                .getDeclined()
                .getDetail())
        .isEqualTo("can't match IPv6, which " + ipv6 + " needs");
    Map.<OpenFlowError, Entry>of(
            OpenFlowError.NO_METERS, new Attachment(1, 5, 1, Examples.leasing(1)),
            OpenFlowError.NO_TRACKER,
                new Rule(9, Match.of(List.of(Condition.of(MatchField.REPLY, 1))), Action.DROP))
        .forEach(
            (error, item) -> {
              long id = agent.send(1, write(1, 7, settled(2, before.with(Slice.of(item)))));
              agent.runUntil(Effect.Apply.class::isInstance);
              agent.pending = null;
              agent.tell(new Event.Refused(error));
              agent.settle();
              assertThat(agent.answer(id).getDeclined().getDetail())
                  .endsWith(error + ", for " + item);
            });

    assertThat(rig.flows()).isEqualTo(flows);
  }

  @Test
  void aLargeWriteIsStagedThoughItFollowsASmallOneOfItsTenant() {
    Order.Builder roomy = survey(1, 5_000);
    roomy.getSurveyBuilder().setRevision(2);
    rig.tables.setLimit(PipelineLayout.RULES, 5_000);
    agent.ask(roomy);
    agent.keepBusy();
    agent.send(1, write(1, 7, settled(1, forwarding(0, 1))));
    agent.send(1, write(1, 7, settled(2, forwarding(0, 3_000))));
    agent.runUntil(next -> next instanceof Effect.Apply apply && apply.bundle().size() > 2_000);

    assertThat(agent.pending)
        .isInstanceOfSatisfying(
            Effect.Apply.class,
            apply ->
                assertThat(apply.staging().map(staging -> staging.split(apply.bundle())))
                    .hasValueSatisfying(bundles -> assertThat(bundles).hasSizeGreaterThan(2)));
  }

  @Test
  void aLargeWriteThatALostConnectionBrokeOffIsFinishedWithNoPacketDropped() {
    Order.Builder roomy = survey(1, 10_000);
    roomy.getSurveyBuilder().setRevision(2);
    rig.tables.setLimit(PipelineLayout.RULES, 10_000);
    agent.ask(roomy);
    Slice old = forwarding(0, 3_000);
    agent.ask(write(1, 7, settled(1, old)));
    agent.send(1, write(1, 7, live(0, old, forwarding(3_000, 3_000))));
    agent.runUntil(Effect.Apply.class::isInstance);
    rig.tables.apply(stagesPendingAt(agent).getFirst());

    Rig.Running again = agent.reconnected();
    while (again.pending != null) {
      for (List<FlowMod> bundle : stagesPendingAt(again)) {
        rig.tables.apply(bundle);
        assertThat(Pipeline.process(rig.tables, LINK, tagged(1, 0)).departures()).hasSize(1);
      }
      again.step();
    }
    assertThat(rig.flowsIn(PipelineLayout.RULES)).hasSize(6_000);
  }

  private static List<List<FlowMod>> stagesPendingAt(Rig.Running agent) {
    return agent.pending instanceof Effect.Apply apply
        ? apply.staging().map(each -> each.split(apply.bundle())).orElse(List.of(apply.bundle()))
        : List.of();
  }

  @Test
  void whenTheSwitchRefusesABundleOnlyTheWriteToBlameFails() {
    rig.tables.setLimit(PipelineLayout.RULES, 10);
    agent.keepBusy();
    long first = agent.send(1, write(1, 7, settled(1, forwarding(0, 6))));
    long tooLarge = agent.send(1, write(1, 8, settled(1, forwarding(0, 6))));
    long third = agent.send(1, write(1, 9, settled(1, forwarding(0, 4))));
    agent.settle();

    assertThat(List.of(first, third)).allMatch(id -> agent.answer(id).hasWritten());
    assertThat(agent.answer(tooLarge).getDeclined().getCause()).isEqualTo(Cause.FULL);
    assertThat(agent.reports).noneMatch(Report::hasDrifted);
    assertThat(agent.digests()).isEqualTo(rig.serving().digests());
  }

  @Test
  void aRestoreLowersTheCapacityOnlyWhenItHasEnded() {
    agent.ask(write(1, 7, settled(1, forwarding(0, 30))));
    Order.Builder survey = Examples.survey(1, 10);
    survey.getSurveyBuilder().setRevision(2).setKeepsCapacity(true);
    agent.ask(survey);
    assertThat(agent.ask(write(1, 8, settled(1, forwarding(0, 5)))).hasWritten()).isTrue();

    survey.getSurveyBuilder().setRevision(3).setKeepsCapacity(false);
    agent.ask(survey);

    assertThat(rig.askedCapacity).isEqualTo(10);
  }

  @Test
  void aFullTableStillTakesSmallSwapsAndDeletes() {
    Slice large = forwarding(0, Rig.CAPACITY - 1);
    Slice swapped = forwarding(1, Rig.CAPACITY - 1);
    agent.ask(write(1, 7, settled(1, large)));

    assertThat(agent.ask(write(1, 7, live(0, large, swapped), large)).hasWritten()).isTrue();
    Order.Builder delete = write(1, 7, live(0, large, swapped, forwarding(1, 5)), large, swapped);
    assertThat(agent.ask(delete).hasWritten()).isTrue();
    assertThat(rig.flowsIn(PipelineLayout.RULES)).hasSize(Rig.CAPACITY);
  }

  @Test
  void anAttachmentIsFreeOnlyOnceNoLiveVersionHasIt() {
    Slice attached = Slice.of(attachment(1, 20));
    agent.ask(write(1, 7, live(0, attached, forwarding(0, 1))));
    assertThat(agent.ask(write(1, 8, settled(1, attached))).getDeclined().getCause())
        .isEqualTo(Cause.ATTACHMENT_IN_USE);

    agent.ask(write(1, 7, settled(2, forwarding(0, 1))));
    assertThat(agent.ask(write(1, 8, settled(1, attached))).hasWritten()).isTrue();
  }

  @Test
  void anEmptiedTenantLeavesNothingBehind() {
    Set<Flow> blank = rig.flows();
    int fixtures = rig.flowsIn(PipelineLayout.EGRESS).size();
    agent.ask(write(1, 7, settled(1, Slice.of(attachment(1, 20), deliver(1, 1, 20)))));
    assertThat(rig.flowsIn(PipelineLayout.EGRESS)).hasSize(fixtures + 1);
    agent.ask(write(1, 7, LiveSlice.ABSENT));

    assertThat(rig.flows()).isEqualTo(blank);
    assertThat(agent.digests()).containsOnly(0L);
  }

  @Test
  void aDeltaOnWhatIsNotHereIsAMismatch() {
    Report answer = agent.ask(write(1, 7, settled(2, forwarding(0, 3)), forwarding(0, 2)));

    assertThat(answer.getDeclined().getCause()).isEqualTo(Cause.MISMATCH);
  }

  @Test
  void commitsGoBeforeRepairAndRereads() {
    agent.tell(new Event.StreamOpened(2, "c2"));
    agent.settle();
    agent.keepBusy();
    Order.Builder repair = write(1, 7, settled(1, forwarding(0, 1)));
    repair.getWriteBuilder().setBackground(true);
    long repairId = agent.send(1, repair);
    agent.tell(new Event.RereadDue());
    long commitId = agent.send(2, write(1, 8, settled(1, forwarding(0, 1))));
    agent.step();
    agent.step();

    assertThat(agent.answerTo(commitId)).isPresent();
    assertThat(agent.answerTo(repairId)).isEmpty();
  }

  @Test
  void aControllerThatFloodsLosesItsStream() {
    agent.keepBusy();
    Order echo = Order.newBuilder().setEcho(Echo.getDefaultInstance()).build();
    agent.tell(new Event.Received(1, Collections.nCopies(OrderQueue.MAX_ORDERS + 1, echo)));

    assertThat(agent.seen.getLast()).isInstanceOf(Effect.EndStream.class);
  }

  @Test
  void linkPortsFollowTheNewestFabricOnly() {
    Order.Builder newer = survey(1, Rig.CAPACITY);
    newer.getSurveyBuilder().setRevision(2).addLinkPorts(50);
    agent.ask(newer);
    agent.ask(survey(1, Rig.CAPACITY));

    assertThat(rig.flowsIn(PipelineLayout.PORTS))
        .filteredOn(flow -> !flow.match().has(Field.IP_PROTO))
        .map(flow -> flow.match().value(Field.IN_PORT))
        .containsExactlyInAnyOrder(0L, (long) LINK, (long) LINK, 50L, 50L);
  }
}
