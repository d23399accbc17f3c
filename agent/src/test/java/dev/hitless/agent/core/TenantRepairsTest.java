package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.attachment;
import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.frame;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.survey;
import static dev.hitless.agent.Examples.tagged;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.softswitch.pipeline.Pipeline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How an agent puts back large slices from memory, on a new connection. */
class TenantRepairsTest {
  private static final int CAPACITY = 12_000;

  /** Tenants so far apart share a part. */
  private static final int PART_STRIDE = 32;

  private static final Flow STRAY = new Flow(PipelineLayout.RULES, 1, 7, FlowMatch.ANY, List.of());

  private final Rig rig = new Rig();
  private final List<Integer> bundleSizes = new ArrayList<>();
  private Rig.Running agent = rig.starting();

  @Test
  void aWriteOfRulesThatALostConnectionBrokeOffAnywhereIsFinishedInSmallBundles() {
    Slice old = forwarding(0, 1_500);
    Slice fresh = forwarding(1_200, 1_500);
    breakOffAnywhere(settled(1, old), live(0, old, fresh), settled(2, fresh), settled(1, old));
  }

  @Test
  void soIsOneOfAttachments() {
    Slice old = trunk(1, 1_100);
    Slice fresh = trunk(1_101, 2_200);
    breakOffAnywhere(live(1, old, fresh), live(2, old, fresh), settled(1, old));
  }

  @Test
  void emptyTablesAreRefilledInSmallBundlesWithoutPauses() {
    surveyLargeTables();
    agent.ask(write(1, 7, settled(1, forwarding(0, 2_500).with(trunk(1, 1_100)))));
    for (int other = 1; other <= 30; other++) {
      agent.ask(write(1, 7 + other * PART_STRIDE, settled(1, forwarding(0, 250))));
    }
    Set<Flow> right = rig.flows();
    List<String> fates = fates();
    rig.reboot();
    agent = agent.reconnected();
    agent.runUntil(next -> next instanceof Effect.SetLimits);
    agent.missControllers();
    agent.runUntil(next -> next instanceof Effect.Apply apply && apply.staging().isPresent());

    assertThat(agent.pending)
        .isInstanceOfSatisfying(
            Effect.Apply.class,
            apply -> assertThat(apply.staging().orElseThrow().pauses()).isFalse());
    settleInStages(fates);
    assertThat(rig.flows()).isEqualTo(right);
    assertThat(bundleSizes).allMatch(size -> size < 2_000);
  }

  @Test
  void soAreAttachmentsBesideAStrangersEntry() {
    surveyLargeTables();
    agent.ask(write(1, 7, settled(1, trunk(1, 1_100))));
    List<String> fates = fates();
    rig.reboot();
    rig.tables.apply(List.of(FlowMod.add(STRAY)));
    agent = agent.reconnected();
    agent.runUntil(next -> next instanceof Effect.SetLimits);
    agent.missControllers();
    settleInStages(fates);

    assertThat(bundleSizes).allMatch(size -> size < 2_000);
  }

  @Test
  void tenantsOfOnePartArePutBackEachByItself() {
    surveyLargeTables();
    Set<Flow> saved = rig.flows();
    for (int other = 0; other < 30; other++) {
      agent.ask(write(1, 7 + other * PART_STRIDE, settled(1, forwarding(0, 250))));
    }
    putBackOver(saved);

    assertThat(bundleSizes).allMatch(size -> size < 2_000);
  }

  @Test
  void aPlaceThatSavedFlowsGiveToAnotherTenantEndsUpWithItsOwn() {
    surveyLargeTables();
    Slice attached = trunk(1, 1);
    agent.ask(write(1, 7 + PART_STRIDE, settled(1, attached.with(forwarding(0, 2_500)))));
    Set<Flow> saved = rig.flows();
    agent.ask(write(1, 7 + PART_STRIDE, LiveSlice.ABSENT));
    agent.ask(write(1, 7, settled(1, attached)));

    putBackOver(saved);
  }

  @Test
  void aBrokenOffWriteBesideAStrangersEntryIsFinishedInSmallBundles() {
    surveyLargeTables();
    var found = new HashSet<>(rig.flows());
    found.add(STRAY);
    agent.ask(write(1, 7, settled(1, forwarding(0, 2_500))));
    putBackOver(found);

    showsALargeBundle();
  }

  private void putBackOver(Set<Flow> found) {
    Set<Flow> right = rig.flows();
    List<String> fates = fates();
    rig.reboot();
    rig.tables.apply(found.stream().map(FlowMod::add).toList());
    agent = agent.reconnected();
    settleInStages(fates);
    assertThat(rig.flows()).isEqualTo(right);
  }

  private void showsALargeBundle() {
    KnownBug.shows(
        "S3",
        "entries in each bundle",
        () -> assertThat(bundleSizes).as("entries in each bundle").allMatch(size -> size < 2_000));
  }

  private void surveyLargeTables() {
    PipelineLayout.TENANT_TABLES.forEach(table -> rig.tables.setLimit(table, CAPACITY));
    agent.ask(survey(1, CAPACITY));
  }

  private void breakOffAnywhere(LiveSlice... slices) {
    surveyLargeTables();
    for (int next = 1; next < slices.length; next++) {
      agent.ask(write(1, 7, slices[next]));
      List<String> fates = fates();
      for (int done = 0, stages = 1; done < stages; done++) {
        agent.ask(write(1, 7, slices[next - 1]));
        agent.send(1, write(1, 7, slices[next]));
        agent.runUntil(Effect.Apply.class::isInstance);
        stages = pendingStages().size();
        assertThat(stages).isGreaterThan(2);
        pendingStages().stream().limit(done).forEach(rig.tables::apply);
        agent = agent.reconnected();
        settleInStages(fates);
        surveyLargeTables();
      }
    }
    assertThat(bundleSizes).allMatch(size -> size < 2_000);
  }

  /** After each bundle, tenant 7's packets fare as they did at first, until they fare rightly. */
  private void settleInStages(List<String> right) {
    List<String> last = fates();
    while (agent.pending != null) {
      for (List<FlowMod> bundle : pendingStages()) {
        rig.tables.apply(bundle);
        bundleSizes.add(bundle.size());
        List<String> now = fates();
        assertThat(now.equals(last) || now.equals(right)).as("as before or as after").isTrue();
        last = now;
      }
      if (agent.pending instanceof Effect.Apply) {
        agent.pending = null;
        agent.tell(new Event.Applied());
      } else {
        agent.step();
      }
    }
    assertThat(last).isEqualTo(right);
  }

  private List<List<FlowMod>> pendingStages() {
    return agent.pending instanceof Effect.Apply apply
        ? apply.staging().map(each -> each.split(apply.bundle())).orElse(List.of(apply.bundle()))
        : List.of();
  }

  private List<String> fates() {
    var fates = new ArrayList<String>();
    for (int n = 1; n <= 2_700; n += 29) {
      fates.add(fate(1, frame(n, 0)));
      fates.add(fate(LINK, tagged(1, n)));
      fates.add(fate(LINK, tagged(2, n)));
    }
    return fates;
  }

  private String fate(int port, byte[] frame) {
    return Pipeline.process(rig.tables, port, frame).departures().stream()
        .map(out -> out.port() + " " + HexFormat.of().formatHex(out.frame()))
        .toList()
        .toString();
  }

  private static Slice trunk(int firstVlan, int lastVlan) {
    return Slice.of(
            IntStream.rangeClosed(firstVlan, lastVlan)
                .mapToObj(vlan -> attachment(1, vlan))
                .toList())
        .with(forwarding(0, 1));
  }
}
