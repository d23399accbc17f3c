package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Message;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.Spare;
import dev.hitless.wire.ledger.Vacancy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareTest {
  @TempDir Path folder;

  @Test
  void aSpareIsAddedChangedAndTakenAwayAndBadRequestsChangeNothing()
      throws IOException, LogFailure {
    try (var cluster =
        new TestCluster(
            folder, node -> TestCluster.foundAt(FormatLevel.EIGHTH_RELEASE, node), "c1")) {
      Rest api = cluster.api(0);
      ControllerAddresses spare = cluster.startJoiner(folder, "c2");
      assertThat(add(api, spare, "'spare': true").problem(409, "CONFLICT")).contains("raise-level");
      api.send("POST", "/v1/fabric/edits", "{'removeSwitches': ['dead']}").ok();
      until(() -> api.send("POST", "/v1/cluster/raise-level", "{}").status() == 200);
      assertThat(add(api, spare, "'replaceAfterMs': 9000").problem(400, "INVALID"))
          .contains("only for a spare");
      assertThat(add(api, spare, "'spare': true, 'replaceAfterMs': 0").problem(400, "INVALID"))
          .contains("at least");
      assertThat(api.get("/v1/cluster").ok().get("controllers")).hasSize(1);

      JsonNode added = add(api, spare, "'spare': true").ok().get("controllers").get(1);
      assertThat(added.path("voter").asBoolean()).isFalse();
      assertThat(added.path("replaceAfterMs").asInt()).isEqualTo(600_000);

      JsonNode changed = add(api, spare, "'listener': true").ok().get("controllers").get(1);
      assertThat(changed.path("spare").asBoolean()).isFalse();

      add(api, spare, "'spare': true").ok();
      api.send("DELETE", "/v1/cluster/controllers/c2", "").ok();
      Optional<?> note =
          cluster.node(0).parts.coreQueries().read(ledger -> ledger.setting("spare/c2"));
      assertThat(note).isEmpty();
      cluster.assertUnharmed();
    }
  }

  @Test
  void aHeldClusterReplacesNobodyAndAReplacementLeavesAMarkWithTheSwitches()
      throws IOException, LogFailure, InterruptedException {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      Rest api = cluster.api(0);
      ControllerAddresses spare = cluster.startJoiner(folder, "c4");
      add(api, spare, "'spare': true").ok();
      ServiceContext first = cluster.node(0).parts;
      administer(first, AdminRecord.newBuilder().setHold(Hold.Cause.OPERATOR));
      cluster.node(2).close();
      store(first, "spare/c4", noteOf(spare, first).setWaitMs(5_000).build());

      until(() -> status(cluster).contains("c3 is down, and is replaced by a spare"));
      Thread.sleep(Duration.ofSeconds(6));
      assertThat(voters(cluster)).containsExactlyInAnyOrder("c1", "c2", "c3");

      long before = first.coreQueries().read(Ledger::surveyRevision);
      api.send("POST", "/v1/cluster/resume", "{}").ok();
      until(() -> status(cluster).contains("\"replaced\":\"c3\""));
      assertThat(voters(cluster)).containsExactlyInAnyOrder("c1", "c2", "c4");
      long after = first.coreQueries().read(Ledger::surveyRevision);
      assertThat(after).isGreaterThanOrEqualTo(before + 2);
      cluster.assertUnharmed();
    }
  }

  private static Rest.Reply add(Rest api, ControllerAddresses who, String options) {
    return api.send(
        "POST",
        "/v1/cluster/controllers",
        "{'name': '%s', 'ledgerAddress': '%s', 'peerAddress': '%s', %s}"
            .formatted(who.name(), who.ledger(), who.peer(), options));
  }

  private static Spare.Builder noteOf(ControllerAddresses spare, ServiceContext at) {
    return Spare.newBuilder()
        .setAddress(spare.ledger())
        .setDetails(spare.peer())
        .setWaitMs(600_000)
        .setKnownRemoval(at.log().lastRemovalOf(spare.name()));
  }

  /** That is its worst moment, when the spare is no member at all. */
  @Test
  void aBrokenOffPromotionIsFinishedOnceTheSpareIsBackThoughEveryControllerHasRestarted()
      throws IOException, LogFailure {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      ControllerAddresses spare = cluster.startJoiner(folder, "c4");
      ServiceContext first = cluster.node(0).parts;
      until(() -> first.log().add(spare.toMember(), false).get() == null);
      cluster.node(2).close();
      remove(first, "c3");
      remove(first, "c4");
      cluster.node(3).close();
      store(first, "spare/c4", noteOf(spare, first).build());
      store(
          first,
          "vacancy/term-1",
          Vacancy.newBuilder().setDead("c3").setSpare("c4").setVoters(3).build());

      cluster.restart(0);
      cluster.restart(1);
      until(() -> status(cluster).contains("no spare has taken its place yet"));
      assertThat(voters(cluster)).containsExactlyInAnyOrder("c1", "c2");

      cluster.restartJoiner(3);
      until(() -> status(cluster).matches("(?s).*\"replaced\": ?\"c3\".*"));
      assertThat(voters(cluster)).containsExactlyInAnyOrder("c1", "c2", "c4");
      until(() -> !status(cluster).contains("no spare has taken its place yet"));
      cluster.assertUnharmed();
    }
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(TestCluster.PATIENCE.multipliedBy(2)).ignoreExceptions().until(condition);
  }

  private static void remove(ServiceContext at, String name) {
    until(() -> at.log().lastRemovalOf(name) > 0 || at.log().remove(name).get() != null);
  }

  private static void store(ServiceContext at, String key, Message value) {
    var setting = Setting.newBuilder().setKey(key).setValue(value.toByteString());
    administer(at, AdminRecord.newBuilder().setSetting(setting));
  }

  private static void administer(ServiceContext at, AdminRecord.Builder change) {
    AdminRecord record = change.build();
    until(
        () ->
            at.coreQueries()
                .ask(id -> new Event.Administered(id, record), TestCluster.PATIENCE)
                .hasDone());
  }

  private static String status(TestCluster cluster) {
    return cluster.api(0).get("/v1/cluster").ok().toString();
  }

  private static List<String> voters(TestCluster cluster) {
    return cluster.node(0).parts.log().status().voters().stream().map(Member::name).toList();
  }
}
