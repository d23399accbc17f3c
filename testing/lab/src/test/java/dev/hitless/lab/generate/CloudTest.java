package dev.hitless.lab.generate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class CloudTest {
  private Generated workload;

  @BeforeAll
  void generate(@TempDir Path folder) {
    Generator.write(Recipe.of(Scenario.CLOUD, 0.1, 21).withTenantShare(0.05).lasting(60), folder);
    workload = Generated.read(folder);
  }

  @Test
  void halfOfTheCommitsAreForAMachineAndOneTenantGetsAThousand() {
    assertThat(ofClass("machine").size() / 10_000.0).isCloseTo(0.5, within(0.02));
    assertThat(ofClass("wide").size() / 10_000.0).isCloseTo(0.01, within(0.004));
    assertThat(ofClass("growth")).hasSize(1_000);
    assertThat(ofClass("growth").stream().map(one -> one.path("tenant")).distinct()).hasSize(1);
  }

  @Test
  void noContentIsCommittedTwice() {
    assertThat(workload.commits().stream().map(Generated::change).distinct().count())
        .isEqualTo(workload.commits().size());
  }

  @Test
  void anAttachmentPassesToAnotherTenantOnlyOnceItHasBeenVacantForSeconds() {
    Map<Entry, Long> vacatedMs = new HashMap<>();
    Set<Entry> taken = new HashSet<>();
    int passed = 0;
    for (JsonNode commit : workload.commits()) {
      Change change = Generated.change(commit);
      long atMs = commit.path("atMs").asLong();
      for (Entry attachment : attachments(change.delete())) {
        assertThat(taken.remove(attachment)).isTrue();
        vacatedMs.put(attachment, atMs);
      }
      for (Entry attachment : attachments(change.put())) {
        assertThat(taken.add(attachment)).isTrue();
        if (vacatedMs.get(attachment) instanceof Long sinceMs) {
          assertThat(atMs - sinceMs).isGreaterThanOrEqualTo(5_000);
          passed++;
        }
      }
    }
    assertThat(passed).isGreaterThan(200);
  }

  @Test
  void aDozenTenantsSendAQuarterAndThenAnotherDozen() {
    Map<String, Long> early = busiestDozen(0, 30_000);
    assertThat(early.values().stream().mapToLong(count -> count).sum() / 6_000.0)
        .isCloseTo(0.25, within(0.04));
    assertThat(busiestDozen(45_000, 60_000).keySet().stream().filter(early::containsKey))
        .hasSizeLessThan(6);
  }

  @Test
  void theBacklogOfTenSecondsIsSentJustBeforeTheLeaderIsKilled() {
    long killMs =
        workload.faults().stream()
            .filter(fault -> fault.path("do").asText().equals("killController"))
            .mapToLong(fault -> fault.path("atMs").asLong())
            .sum();
    assertThat(ofClass("backlog"))
        .hasSizeBetween(1_800, 2_200)
        .allMatch(commit -> commit.path("atMs").asLong() == killMs - 100);
  }

  @Test
  void aCommitThatChangesASwitchWhichIsOutOfOrderIsAffected() {
    int met = 0;
    for (JsonNode fault : workload.faults()) {
      List<JsonNode> switches = fault.path("switches").valueStream().toList();
      long fromMs = fault.path("atMs").asLong();
      for (JsonNode commit : workload.commits()) {
        long atMs = commit.path("atMs").asLong();
        if (fromMs <= atMs
            && atMs <= fromMs + fault.path("forMs").asLong()
            && commit.findValues("switch").stream().anyMatch(switches::contains)) {
          assertThat(commit.path("class").asText()).startsWith("affected-");
          met++;
        }
      }
    }
    assertThat(met).isBetween(100, workload.commits().size() / 2);
  }

  private Map<String, Long> busiestDozen(long fromMs, long untilMs) {
    var dozen = new HashMap<String, Long>();
    workload.commits().stream()
        .filter(one -> one.path("atMs").asLong() >= fromMs && one.path("atMs").asLong() < untilMs)
        .map(one -> one.path("tenant").asText())
        .filter(tenant -> tenant.startsWith("tenant-"))
        .collect(groupingBy(tenant -> tenant, counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(12)
        .forEach(each -> dozen.put(each.getKey(), each.getValue()));
    return dozen;
  }

  private List<JsonNode> ofClass(String label) {
    return workload.commits().stream()
        .filter(commit -> commit.path("class").asText().endsWith(label))
        .toList();
  }

  private static List<Entry> attachments(List<Entry> entries) {
    return entries.stream().filter(Attachment.class::isInstance).map(Entry::identity).toList();
  }
}
