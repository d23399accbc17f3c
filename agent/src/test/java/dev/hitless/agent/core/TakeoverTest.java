package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.SHARDS;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.Role;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;

class TakeoverTest {
  private Rig rig = new Rig();

  @BeforeTry
  void startAfresh() {
    rig = new Rig();
  }

  @Property(tries = 300, seed = "1")
  void aSuccessorMissesNoWriteThatRacesWithItAndRewritesNothing(
      @ForAll long seed, @ForAll boolean isHandedOver) {
    var random = new Random(seed);
    Rig.Running old = rig.serving();
    rig.predecessor = isHandedOver ? () -> HandoverTest.copyFrom(old) : null;
    Rig.Running fresh = rig.starting();
    var written = new TreeMap<Integer, LiveSlice>();
    while (fresh.pending != null) {
      fresh.step();
      int tenant = 1 + random.nextInt(5);
      List<Slice> held = written.getOrDefault(tenant, LiveSlice.ABSENT).generations();
      LiveSlice desired = Examples.randomLive(random, tenant, held);
      long id = old.send(1, write(1, tenant, desired));
      old.settle();
      if (old.answerTo(id).filter(Report::hasWritten).isPresent()) {
        written.put(tenant, desired);
      }
    }
    int flowModsBefore = rig.flowMods;

    var expected = new ArrayList<>(Collections.nCopies(SHARDS, 0L));
    written.forEach(
        (tenant, live) ->
            expected.set(
                tenant % SHARDS,
                expected.get(tenant % SHARDS)
                    + live.digest(new TenantNumber(tenant), Examples.KEY)));
    assertThat(fresh.digests()).isEqualTo(expected);
    written.forEach((tenant, live) -> fresh.ask(write(1, tenant, live)));
    fresh.rereadAll();
    assertThat(rig.flowMods).isEqualTo(flowModsBefore);
    assertThat(fresh.reports).noneMatch(Report::hasDrifted);
    assertThat(old.seen.getLast()).isEqualTo(new Effect.Replaced());
  }

  @Test
  void onceMasterASuccessorReadsOnlyWhatHasChangedSinceItLooked() {
    Rig.Running old = rig.serving();
    IntStream.rangeClosed(1, 10).forEach(n -> old.ask(write(1, n, settled(1, forwarding(0, 10)))));
    Rig.Running fresh = rig.starting();
    fresh.runUntil(request -> request.equals(new Effect.RequestRole(Role.MASTER, 2)));
    old.ask(write(1, 3, settled(2, forwarding(0, 4))));
    rig.flowsRead = 0;
    fresh.settle();

    assertThat(fresh.reports.getFirst().hasHello()).isTrue();
    assertThat(rig.flowsRead).isEqualTo(5);
  }

  @Test
  void whatIsWrittenWhileASuccessorReadsIsReadAgainBeforeItBecomesMaster() {
    Rig.Running old = rig.serving();
    Rig.Running fresh = rig.starting();
    fresh.runUntil(
        request -> request.equals(new Effect.ReadFlows(new TablePartition(20).filter())));
    IntStream.rangeClosed(1, 8).forEach(n -> old.ask(write(1, n, settled(1, forwarding(0, 10)))));
    fresh.runUntil(Effect.StoreGeneration.class::isInstance);
    old.ask(write(1, 9, settled(1, forwarding(0, 10))));
    fresh.runUntil(request -> request.equals(new Effect.RequestRole(Role.MASTER, 2)));
    rig.flowsRead = 0;

    fresh.settle();

    assertThat(fresh.reports.getFirst().hasHello()).isTrue();
    assertThat(rig.flowsRead).isZero();
  }

  @Test
  void aSuccessorClaimsTheSwitchAfterItHasReadItAndBeforeItDemotesAnybody() {
    rig.serving();
    rig.admits = false;
    Rig.Running fresh = rig.starting();

    fresh.runUntil(Effect.ReadDisk.class::isInstance);
    assertThat(fresh.reports).isEmpty();
    fresh.runUntil(request -> request.equals(new Effect.RequestRole(Role.MASTER, 2)));
    assertThat(fresh.reports).singleElement().matches(Report::hasClaim);
  }

  @Test
  void aDemotedAgentSaysSoOnlyWhereItHasSaidHello() {
    Rig.Running old = rig.serving();
    old.tell(new Event.StreamOpened(2, "c2"));
    old.seen.clear();

    old.tell(new Event.Demoted());

    assertThat(old.seen).hasSize(2).endsWith(new Effect.Replaced());
    assertThat(old.seen.getFirst())
        .matches(
            said ->
                said instanceof Effect.Send(long stream, var reports)
                    && stream == 1
                    && reports.getFirst().hasDemoted());
  }

  @Test
  void anEpochStoredJustBeforeTheDemotionReachesTheSuccessor() {
    Rig.Running old = rig.serving();
    Rig.Running fresh = rig.starting();
    fresh.runUntil(request -> request.equals(new Effect.RequestRole(Role.MASTER, 2)));
    old.ask(survey(5, Rig.CAPACITY));
    fresh.settle();

    assertThat(fresh.reports.getFirst().getHello().getEpoch()).isEqualTo(5);
  }

  @Test
  void aPausedAgentAcknowledgesNoEpochThatItsSuccessorMissed() {
    Rig.Running old = rig.serving();
    long id = old.send(1, survey(5, Rig.CAPACITY));
    rig.serving();
    old.settle();

    assertThat(old.answerTo(id)).isEmpty();
    assertThat(old.seen.getLast()).isEqualTo(new Effect.Replaced());
  }

  @Test
  void aPausedAgentCanNeitherWriteNorSayHello() {
    Rig.Running writing = rig.serving();
    long id = writing.send(1, write(1, 7, settled(1, forwarding(0, 1))));
    Rig.Running redialing = rig.serving();
    redialing.reports.clear();
    rig.serving();
    writing.settle();
    redialing.tell(new Event.StreamOpened(2, "c1"));
    redialing.settle();

    assertThat(writing.answerTo(id)).isEmpty();
    assertThat(rig.flowsIn(PipelineLayout.RULES)).isEmpty();
    assertThat(redialing.reports).isEmpty();
  }

  @Test
  void afterARebootOnlyTheNewestAgentComesBack() {
    Rig.Running old = rig.serving();
    Rig.Running fresh = rig.serving();
    rig.reboot();
    Rig.Running oldAgain = old.reconnected();
    oldAgain.settle();
    Rig.Running freshAgain = fresh.reconnected();
    freshAgain.settle();

    assertThat(oldAgain.seen.getLast()).isEqualTo(new Effect.Replaced());
    assertThat(freshAgain.reports.getFirst().hasHello()).isTrue();
  }

  @Test
  void anAgentThatLostItsDiskOutbidsTheGenerationThatTheSwitchRemembers() {
    rig.serving();
    rig.serving();
    rig.storedGeneration = 0;

    assertThat(rig.serving().seen).contains(new Effect.Serving(3, new Epoch(1), 0, 0));
  }

  @Test
  void aBridgeWithSomebodyElsesFlowsIsLeftAlone() {
    rig.tables.apply(List.of(FlowMod.add(new Flow(0, 0, 0, FlowMatch.ANY, List.of()))));
    Rig.Running agent = rig.starting();
    agent.settle();

    assertThat(agent.seen.getLast()).isInstanceOf(Effect.Unfit.class);
    assertThat(rig.roles.state(agent).role()).isEqualTo(Role.EQUAL);
    assertThat(rig.flows()).hasSize(1);
  }
}
