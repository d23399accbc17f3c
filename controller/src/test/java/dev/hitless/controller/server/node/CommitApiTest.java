package dev.hitless.controller.server.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The documented contract, as a plain HTTP client sees it through two different controllers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommitApiTest {
  private TestCluster cluster;
  private Rest one;
  private Rest other;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder, "c1", "c2");
    one = cluster.api(0);
    other = cluster.api(1);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private static String drops(String on, int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(
            "{'switch': '%s', 'priority': %%d, 'action': {'drop': true}}".formatted(on)::formatted)
        .collect(joining(",", "{'rules': [", "]}"));
  }

  @Test
  void aSemicolonDoesNotMakeOneRequestIdAnother() {
    one.send("POST", "/v1/tenants/semi/commits/job;2/cancel", "{}").problem(400, "INVALID");
    assertThat(one.send("POST", "/v1/tenants/semi/commits/job%3B2/cancel", "{}").text())
        .contains("job;2");
  }

  @Test
  void readsDryRunsAndCommitsGiveOneTagAndNoOtherIsTaken() {
    String tag = one.commit("tagged", "{}").ok().get("versionTag").asText();
    String anothers = one.commit("tagged-too", "{}").ok().get("versionTag").asText();
    String based = "{'baseVersion': 1, 'baseTag': '%s'}";

    assertThat(other.get("/v1/tenants/tagged").ok().get("versionTag").asText()).isEqualTo(tag);
    assertThat(other.commit("tagged", "{'validateOnly': true}").text()).contains(tag);
    other.commit("tagged", "{'baseTag': '%s'}".formatted(tag)).problem(400, "INVALID");
    other.commit("tagged", based.formatted(anothers)).problem(409, "CONFLICT");
    other.commit("tagged", based.formatted(tag)).ok();
  }

  @Test
  void aCommitThatHasBeenReplacedNamesTheVersionInForce() {
    assertThat(one.commit("undone", "{'requestId': 'a'}").ok().has("replacedBy")).isFalse();
    one.commit("undone", "{}").ok();

    assertThat(other.get("/v1/tenants/undone/commits/a").ok().path("replacedBy").asInt())
        .isEqualTo(2);
  }

  @Test
  void aDiffToAVersionBeyondAnyIsNotFound() {
    one.commit("far", "{}").ok();

    Rest.Reply reply = one.get("/v1/tenants/far/diff?toVersion=2147483648");

    assertThat(reply.problem(404, "NOT_FOUND")).contains("is yet to come");
  }

  @Test
  void aRequestIdIsTakenOnlyIfAPathCanNameIt() {
    for (String id : List.of("..", "a/../b", "../b", "a/..", "..;a", "a\\\\..\\\\b")) {
      one.commit("dots", "{'requestId': '%s'}".formatted(id)).problem(400, "INVALID");
    }
    for (String id : List.of(".", "...", "a..b", "a/./b", "a/..b", "a//b", "/")) {
      one.commit("dots", "{'requestId': '%s'}".formatted(id)).ok();
      String escaped = id.replace("/", "%2F").replace(".", "%2E");
      assertThat(one.get("/v1/tenants/dots/commits/" + escaped).ok().get("requestId").asText())
          .isEqualTo(id);
    }
  }

  @Test
  void sameRequestIdCommitsOnceThroughAnyController() {
    String change = "{'requestId': 'r/1 x', 'put': " + drops("leaf-1", 1, 2) + "}";
    JsonNode first = one.commit("once", change).ok();
    assertThat(first.get("version").isInt()).isTrue();
    assertThat(first.get("state").asText()).isIn("IN_FORCE", "COLLECTED");
    assertThat(first.get("pendingSwitches").isArray()).isTrue();
    assertThat(other.commit("once", change).ok().get("version").asInt()).isEqualTo(1);
    assertThat(other.get("/v1/tenants/once/commits/r%2F1%20x").ok().get("version").asInt()).isOne();
    JsonNode tenant = other.get("/v1/tenants/once").ok();
    assertThat(tenant.get("version").asInt()).isOne();
    assertThat(tenant.get("inForceVersion").asInt()).isOne();
    assertThat(tenant.get("tenantNumber")).isEqualTo(first.get("tenantNumber"));
    assertThat(tenant.get("rules")).hasSize(2);
    assertThat(tenant.has("nextPageToken")).isFalse();
  }

  @Test
  void firstOutcomeOfARequestIdStandsEvenWhenTheChangeIsIllFormed() {
    String bad = "'put': " + drops("leaf-1", 60_000, 60_001) + "}";
    assertThat(one.commit("first", "{'requestId': 'a'," + bad).problem(400, "INVALID"))
        .contains("put.rules[1]", "leaf-1", "60001");
    other.commit("first", "{'requestId': 'a'," + bad).problem(400, "INVALID");
    other.commit("first", "{'requestId': 'a'}").problem(409, "REQUEST_ID_REUSED");
    other.get("/v1/tenants/first/commits/a").problem(400, "INVALID");
    other.get("/v1/tenants/first").problem(404, "NOT_FOUND");

    one.commit("first", "{'requestId': 'b'}").ok();
    assertThat(other.commit("first", "{'requestId': 'b'," + bad).problem(409, "REQUEST_ID_REUSED"))
        .contains("made version 1", "new requestId");
    assertThat(other.get("/v1/tenants/first/commits/b").ok().get("version").asInt()).isOne();
  }

  @Test
  void whoeverMayCommitCanWaitForAStateByTheRequestIdAlone() {
    one.commit("awaited", "{'put': " + drops("leaf-1", 1, 2) + "}").ok();
    one.commit("awaited", "{'requestId': 'r', 'replace': true, 'wait': 'COMMITTED'}").ok();
    String commits = "/v1/tenants/awaited/commits/";

    assertThat(other.get(commits + "r?wait=COLLECTED").ok().get("state").asText())
        .isEqualTo("COLLECTED");
    other.get(commits + "unused?wait=IN_FORCE").problem(404, "NOT_FOUND");
    Rest viewer = other.as(cluster.issueToken("onlooker", "VIEWER"));
    viewer.get(commits + "r?wait=COLLECTED").problem(403, "FORBIDDEN");
    viewer.get(commits + "r").ok();
  }

  @Test
  void noClientCanPoseAsAnAutomaticRollback() {
    one.commit("posing", "{'requestId': 'unconfirmed-1-1'}").problem(400, "INVALID");
    one.commit("posing", "{'requestId': 'unconfirmed-1'}").ok();
  }

  @Test
  void eachRefusalHasItsReasonAndNamesTheItem() {
    one.commit("refused", "{}").ok();
    one.commit("refused", "{'baseVersion': 7}").problem(409, "CONFLICT");
    assertThat(
            one.commit("refused", "{'put': " + drops("leaf-2", 1, 6) + "}")
                .problem(422, "TABLE_FULL"))
        .contains("leaf-2");
    assertThat(
            one.commit("refused", "{'put': " + drops("nowhere", 1, 1) + "}")
                .problem(400, "INVALID"))
        .contains("nowhere");
    assertThat(other.get("/v1/tenants/refused").ok().get("version").asInt()).isOne();
  }

  @Test
  void commitUnderWayIsUnknownUntilItIsRefused() {
    String change =
        "{'requestId': 'slow', 'timeoutMs': 120000, 'put': " + drops("late", 1, 1) + "}";
    one.send("POST", "/v1/fabric/edits", "{'putSwitches': [{'id': 'late', 'capacity': 9}]}").ok();
    var outcome = CompletableFuture.supplyAsync(() -> one.commit("waiting", change));
    await()
        .atMost(TestCluster.PATIENCE)
        .untilAsserted(
            () -> {
              Rest.Reply reply = other.sendOnce("GET", "/v1/tenants/waiting/commits/slow", "");
              reply.problem(503, "UNKNOWN");
              assertThat(reply.headers().firstValue("retry-after")).isPresent();
              assertThat(reply.json().get("pendingSwitches").toString()).contains("late");
            });
    one.send("POST", "/v1/fabric/edits", "{'removeSwitches': ['late']}").ok();
    assertThat(outcome.join().problem(400, "INVALID")).contains("late");
  }

  @Test
  void validateOnlyDescribesTheChangeAndMakesNoVersion() {
    JsonNode answer =
        one.commit("planned", "{'validateOnly': true, 'put': " + drops("leaf-2", 1, 3) + "}").ok();
    assertThat(answer.get("state").asText()).isEqualTo("VALIDATED");
    assertThat(answer.at("/plan/difference/put/rules")).hasSize(3);
    assertThat(answer.at("/plan/switches/0").toString())
        .isEqualTo(
            "{\"switch\":\"leaf-2\",\"peak\":3,\"capacity\":5,\"added\":3,\"removed\":0,\"entries\":3,\"attachmentEntries\":0}");
    other.get("/v1/tenants/planned").problem(404, "NOT_FOUND");
  }

  @Test
  void pagesAreAllOfOneVersionWhateverIsCommittedBetweenThem() {
    one.commit("paged", "{'put': " + drops("leaf-1", 1, 25) + "}").ok();
    var priorities = new ArrayList<Integer>();
    for (String token = ""; token != null; ) {
      JsonNode page = other.get("/v1/tenants/paged?pageSize=10&pageToken=" + token).ok();
      page.get("rules").forEach(rule -> priorities.add(rule.get("priority").asInt()));
      token = page.path("nextPageToken").textValue();
      one.commit("paged", "{'replace': true, 'put': " + drops("leaf-1", 90, 91) + "}").ok();
    }
    assertThat(priorities)
        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 25).boxed().toList());
  }

  @Test
  void anAutomaticRollbackIsInTheAuditTrail() {
    one.commit("rash", "{'put': " + drops("leaf-1", 1, 1) + "}").ok();
    one.commit("rash", "{'confirmWithinMs': 1000, 'put': " + drops("leaf-1", 2, 2) + "}").ok();

    await()
        .atMost(TestCluster.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(other.get("/v1/audit?limit=1000").ok().get("entries"))
                    .filteredOn(entry -> entry.get("actor").asText().equals("hitless"))
                    .map(entry -> entry.get("subject").asText() + entry.get("detail").asText())
                    .anyMatch(text -> text.startsWith("rash ") && text.contains("version 3")));
  }

  @Test
  void historyDiffRollbackAndWatchAgree() {
    String cursor = one.get("/v1/watch").ok().get("cursor").asText();
    one.commit("past", "{'source': 'v1.yaml', 'put': " + drops("leaf-1", 1, 2) + "}").ok();
    one.commit("past", "{'comment': 'oops', 'delete': " + drops("leaf-1", 2, 2) + "}").ok();
    one.commit("past", "{'rollbackTo': 1}").ok();

    JsonNode history = other.get("/v1/tenants/past/history?pageSize=2").ok();
    assertThat(history.findValuesAsText("version")).containsExactly("3", "2");
    assertThat(history.at("/versions/1/comment").asText()).isEqualTo("oops");
    assertThat(history.at("/versions/1/author").asText()).isEqualTo("admin");
    assertThat(history.get("nextPageToken").asText()).isEqualTo("1");
    assertThat(other.get("/v1/tenants/past/diff?toVersion=2").ok().at("/delete/rules")).hasSize(1);
    assertThat(other.get("/v1/tenants/past/diff?fromVersion=1").ok().findValues("switch"))
        .isEmpty();
    assertThat(other.get("/v1/tenants/past?version=1").ok().get("source").asText())
        .isEqualTo("v1.yaml");
    other.get("/v1/tenants/past?version=4").problem(404, "NOT_FOUND");
    assertThat(other.get("/v1/watch?tenant=past&cursor=" + cursor).ok().findValuesAsText("version"))
        .containsExactly("1", "2", "3");
    assertThat(other.get("/v1/tenants?prefix=pas").ok().findValuesAsText("tenant"))
        .containsExactly("past");
  }

  @Test
  void fabricEditsAreRefusedWhileAPolicyNeedsWhatTheyRemove() {
    String onLink = "{'rules': [{'switch': 'leaf-1', 'priority': 1, 'action': {'output': 49}}]}";
    one.commit("linked", "{'put': " + onLink + "}").ok();
    Rest.Reply removal =
        other.send(
            "POST", "/v1/fabric/edits", "{'removeLinks': [{'switch': 'leaf-2', 'port': 49}]}");
    assertThat(removal.problem(409, "CONFLICT")).contains("linked");

    String edit = "{'putSwitches': [{'id': 'dead', 'capacity': 77}], 'drainSwitches': ['dead']}";
    JsonNode revision = other.send("POST", "/v1/fabric/edits", edit).ok();
    assertThat(one.send("POST", "/v1/fabric/edits", edit).ok()).isEqualTo(revision);
    JsonNode dead = one.get("/v1/switches/dead").ok();
    assertThat(dead.get("capacity").asInt()).isEqualTo(77);
    assertThat(dead.get("draining").asBoolean()).isTrue();
    assertThat(dead.get("reachable").toString()).isEqualTo("false");
    one.send("PUT", "/v1/fabric", "{'revision': 0}").problem(409, "CONFLICT");
  }

  @Test
  void requestsThatCannotBeReadAreNamedAndChangeNothing() {
    String path = "/v1/tenants/unread/commits";
    assertThat(one.send("POST", path, "").problem(400, "INVALID")).contains("empty");
    assertThat(one.send("POST", path, "{'put': ").problem(400, "INVALID")).contains("line 1");
    assertThat(one.send("POST", path, "{'tenant': 'x'}").problem(400, "INVALID"))
        .contains("tenant");
    assertThat(one.send("POST", "/v1/tenants/No_Good/commits", "{}").problem(400, "INVALID"))
        .contains("No_Good");
    assertThat(one.get("/v1/tenants/unread?verison=1").problem(400, "INVALID")).contains("verison");
    one.get("/v1/tenants/unread").problem(404, "NOT_FOUND");
    one.get("/v1/tenants/unread/commits/never").problem(404, "NOT_FOUND");
    one.get("/v1/switches/nowhere").problem(404, "NOT_FOUND");
    one.get("/v1/nothing").problem(404, "NOT_FOUND");
  }
}
