package dev.hitless.lab.generate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Policy;
import dev.hitless.checker.model.Rule;
import dev.hitless.checker.model.Validity;
import dev.hitless.checker.model.Walk;
import dev.hitless.checker.model.Walker;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  @TempDir Path folder;

  private Generated generate(Recipe recipe) {
    Generator.write(recipe, folder);
    return Generated.read(folder);
  }

  @Test
  void theSeedDecidesEverything() {
    Recipe recipe = Recipe.of(Scenario.CHAOS, 0.0005, 1).lasting(5);
    Generated first = generate(recipe);
    assertThat(generate(Recipe.of(Scenario.CHAOS, 0.0005, 2).lasting(5)).commits())
        .isNotEqualTo(first.commits());
    Generated again = generate(recipe);
    assertThat(List.of(again.tenants(), again.commits(), again.probes(), again.faults()))
        .isEqualTo(List.of(first.tenants(), first.commits(), first.probes(), first.faults()));
  }

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void commitsAreValidAndFitInAnyOrder(Scenario scenario) {
    int rate = scenario == Scenario.FLOOD ? 3 : scenario == Scenario.PEAK ? 6 : 60;
    Generated workload = generate(Recipe.of(scenario, 0.001, 3).lasting(10).atRate(rate));
    var used = new HashMap<String, Integer>();
    Map<String, Policy> policies = workload.load(used);
    var commits = new ArrayList<>(workload.commits());
    commits.removeIf(
        commit ->
            Set.of("race", "invalid", "overflow", "costly-overflow")
                .contains(commit.path("class").asText()));
    var random = new Random(4);
    commits.removeIf(_ -> random.nextInt(5) == 0);
    Collections.shuffle(commits, random);
    for (JsonNode commit : commits) {
      Change change = Generated.change(commit);
      Policy policy = policies.computeIfAbsent(change.tenant(), _ -> new Policy());
      policy.apply(change).forEach((id, gained) -> used.merge(id, gained, Integer::sum));
      assertThat(new Validity(workload.fabric(), policy).flawIn(change)).isEmpty();
      used.forEach((id, rules) -> assertThat(rules).isLessThanOrEqualTo(workload.capacity(id)));
    }
  }

  @Test
  void everyCommitChangesWhatAProbeDoesAndRoutesKeepForwarding() {
    Generated workload = generate(Recipe.of(Scenario.STEADY, 0.005, 5).lasting(10).atRate(100));
    Map<String, Policy> policies = workload.load(new HashMap<>());
    Map<String, List<JsonNode>> probes =
        workload.probes().stream().collect(groupingBy(probe -> probe.path("tenant").asText()));
    for (JsonNode commit : workload.commits()) {
      Change change = Generated.change(commit);
      Policy policy = policies.computeIfAbsent(change.tenant(), _ -> new Policy());
      policy.apply(change);
      var walker = new Walker(workload.fabric(), policy);
      List<JsonNode> own = probes.getOrDefault(change.tenant(), List.of());
      List<Walk> after = Generated.walks(walker, own, policy.version());
      assertThat(after).isNotEqualTo(Generated.walks(walker, own, policy.version() - 1));
      for (Walk walk : after) {
        switch (walk.fate()) {
          case DELIVERED -> assertThat(walk.steps().size()).isIn(3, 5);
          case DENIED -> assertThat(walk.steps().size()).isIn(1, 3, 5);
          default -> assertThat(walk.steps()).as("a route that stops halfway").isEmpty();
        }
      }
      if (commit.path("class").asText().equals("small")) {
        assertThat(
                Room.rulesBySwitch(Feature.joined(change.put(), change.delete())).values().stream()
                    .mapToInt(n -> n)
                    .sum())
            .isBetween(1, 10);
      }
    }
  }

  @Test
  void sizesFollowTheScaleAndTablesAreEightyFivePercentFull() {
    Generator.Summary summary = Generator.write(Recipe.of(Scenario.RELEASE, 0.01, 6), folder);
    assertThat(List.of(summary.switches(), summary.tenants(), summary.commits()))
        .containsExactly(24, 1_800, 6_000);
    assertThat((double) summary.rules()).isCloseTo(400_000, within(2_000.0));
    assertThat((double) summary.rules() / summary.capacity()).isCloseTo(0.85, within(0.005));
  }

  @Test
  void aWideChangeHasTenRulesOnEachOfFiveHundredSwitches() {
    for (double scale : List.of(0.21, 1.0)) {
      Recipe recipe = Recipe.of(Scenario.STEADY, 0.0001, 7);
      var population =
          new Population(recipe, new Clos((int) (2_400 * scale)), new SplittableRandom(7));
      WideTenant wide = population.wide().getFirst();
      Change change = wide.features().get(WideTenant.SERVICES_FEATURE).change(wide.name(), 1);
      assertThat(Room.rulesBySwitch(change.put()))
          .hasSize(500)
          .allSatisfy((_, rules) -> assertThat(rules).isEqualTo(10));
      assertThat(wide.firstPolicy().put().stream().map(Entry::switchId).distinct()).hasSize(500);
      assertThat(wide.features().getLast().change(wide.name(), 1).put()).hasSize(1);
    }
  }

  @Test
  void pressureLeavesRoomForOneRacerAndNoneForAnOverflow() {
    Generated workload = generate(Recipe.of(Scenario.PRESSURE, 0.005, 8).lasting(6).atRate(5));
    var used = new HashMap<String, Integer>();
    Map<String, Policy> policies = workload.load(used);
    assertThat(
            used.keySet().stream()
                .filter(id -> used.getOrDefault(id, 0) >= 0.975 * workload.capacity(id)))
        .hasSize(2);
    List<Long> overflowing = new ArrayList<>();
    for (String label : List.of("race", "overflow")) {
      var counts = new HashMap<>(used);
      for (JsonNode commit : workload.commits()) {
        if (commit.path("class").asText().equals(label)) {
          Change change = Generated.change(commit);
          policies
              .getOrDefault(change.tenant(), new Policy())
              .apply(change)
              .forEach((id, gained) -> counts.merge(id, gained, Integer::sum));
          overflowing.add(
              counts.keySet().stream()
                  .filter(id -> counts.getOrDefault(id, 0) > workload.capacity(id))
                  .count());
        }
      }
    }
    assertThat(overflowing).containsExactly(0L, 1L, 1L);
  }

  @Test
  void twoRacersNeverFitEvenWhereEverydayCommitsNeedMuchOfTheSpareRoom() {
    Generated workload = generate(Recipe.of(Scenario.PRESSURE, 0.004, 6602).lasting(60));
    var used = new HashMap<String, Integer>();
    Map<String, Policy> policies = workload.load(used);
    for (JsonNode commit : workload.commits()) {
      if (commit.path("class").asText().equals("invalid")) {
        continue;
      }
      Change change = Generated.change(commit);
      String expected = commit.path("expect").asText();
      boolean fits =
          Room.rulesBySwitch(change.put()).entrySet().stream()
              .allMatch(
                  put ->
                      used.getOrDefault(put.getKey(), 0) + put.getValue()
                          <= workload.capacity(put.getKey()));
      boolean firstRacer = expected.equals("either") && change.tenant().endsWith("-a");
      assertThat(fits)
          .as("%s at %s ms", change.tenant(), commit.path("atMs"))
          .isEqualTo(expected.equals("commit") || firstRacer);
      if (fits) {
        policies
            .computeIfAbsent(change.tenant(), _ -> new Policy())
            .apply(change)
            .forEach((id, gained) -> used.merge(id, gained, Integer::sum));
      }
    }
  }

  @Test
  void evenAShortChaosHasEveryFaultAndCommitsThatMustGetThrough() {
    Generated workload = generate(Recipe.of(Scenario.CHAOS, 0.005, 9).lasting(20));
    assertThat(workload.faults().stream().map(fault -> fault.path("do").asText()).distinct())
        .hasSize(15);
    assertThat(workload.faults().stream().map(fault -> fault.path("atMs").asLong())).isSorted();
    assertThat(
            workload.commits().stream()
                .collect(groupingBy(commit -> commit.path("expect").asText(), counting())))
        .containsOnlyKeys("commit", "either", "refuse");
  }

  @Test
  void aSoakRestartsEveryControllerOnceAndCommitsSentMeanwhileMustCommit() {
    Generated workload = generate(Recipe.of(Scenario.SOAK, 0.0005, 11).atRate(0.2));
    assertThat(workload.faults())
        .filteredOn(fault -> fault.path("target").asText().equals("all"))
        .hasSize(1);
    assertThat(workload.faults()).filteredOn(fault -> fault.has("disk")).hasSize(1);
    assertThat(workload.commits())
        .filteredOn(commit -> commit.path("class").asText().equals("outage"))
        .last()
        .matches(commit -> commit.path("expect").asText().equals("commit"));
  }

  @Test
  void aShortPeakIsMadeLongEnoughForItsFaultsAndComesInClumps() {
    Generated workload = generate(Recipe.of(Scenario.PEAK, 0.0005, 13).lasting(1).atRate(100));

    List<Long> times = workload.commits().stream().map(one -> one.path("atMs").asLong()).toList();
    assertThat(workload.faults())
        .hasSize(6)
        .allMatch(fault -> fault.path("atMs").asLong() + 10_000 < times.getLast());
    assertThat(workload.commits()).allMatch(one -> one.path("expect").asText().equals("commit"));
    assertThat(times.stream().collect(groupingBy(atMs -> atMs / 100, counting())).values())
        .anyMatch(commits -> commits > 35);
  }

  @Test
  void grayHasAclsWithThousandsOfMasksAndExcusesOnlyTheHang() {
    Generated workload = generate(Recipe.of(Scenario.GRAY, 0.005, 14).atRate(5));

    Map<String, List<JsonNode>> classes =
        workload.commits().stream().collect(groupingBy(one -> one.path("class").asText()));
    Change acl = Generated.change(classes.getOrDefault("costly-acl", List.of()).getFirst());
    assertThat(
            acl.put().stream()
                .flatMap(
                    entry -> entry instanceof Rule rule ? Stream.of(rule.match()) : Stream.of())
                .map(
                    match ->
                        List.of(
                            match.ipSrc().length(),
                            match.ipDst().length(),
                            match.ipProto(),
                            Math.min(0, match.srcPort()),
                            Math.min(0, match.dstPort())))
                .distinct())
        .hasSizeGreaterThan(1_500);
    assertThat(classes.get("costly-overflow"))
        .allMatch(
            line ->
                Room.rulesBySwitch(Generated.change(line).put()).entrySet().stream()
                    .anyMatch(rules -> rules.getValue() > workload.capacity(rules.getKey())));
    assertThat(workload.commits())
        .filteredOn(one -> one.path("expect").asText().equals("either"))
        .allMatch(one -> one.path("class").asText().equals("affected"));
    assertThat(workload.faults()).hasSize(7).allMatch(one -> one.path("forMs").asInt() == 20_000);
    assertThat(Workload.in(folder).requests()).hasSize(20);
    assertThat(Workload.in(folder).commits())
        .filteredOn(line -> line.label().equals("costly-rollback"))
        .hasSize(8)
        .allMatch(line -> line.request("r").hasRollbackTo() && !line.request("r").hasPut());
  }

  @Test
  void aRampLabelsEachStepUpToTheGivenRate() {
    Generated workload = generate(Recipe.of(Scenario.RAMP, 0.0005, 12).lasting(0.1).atRate(700));
    assertThat(
            workload.commits().stream()
                .collect(groupingBy(commit -> commit.path("class").asText(), counting())))
        .isEqualTo(Map.of("rate-0250", 25L, "rate-0500", 50L, "rate-0700", 70L));
  }

  @Test
  void classesCanBeChosen() {
    Recipe recipe =
        Recipe.of(Scenario.STEADY, 0.0005, 10).lasting(2).only(Set.of(CommitClass.PATH));
    assertThat(generate(recipe).commits())
        .hasSize(10)
        .allMatch(commit -> commit.path("class").asText().equals("path"));
  }
}
