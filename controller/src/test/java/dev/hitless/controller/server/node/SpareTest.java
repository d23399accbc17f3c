package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Message;
import dev.hitless.controller.core.event.Event;
import dev.hitless.controller.server.service.ServiceContext;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogFailure;
import dev.hitless.ledger.raft.Member;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.Spare;
import dev.hitless.wire.ledger.Vacancy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replacement that was broken off at its worst moment, when the spare is no member at all. */
class SpareTest {
  @TempDir Path folder;

  @Test
  void itIsFinishedOnceTheSpareIsBackThoughEveryControllerHasRestarted()
      throws IOException, LogFailure {
    try (var cluster = new TestCluster(folder, "c1", "c2", "c3")) {
      ControllerAddresses spare = cluster.startJoiner(folder, "c4");
      ServiceContext first = cluster.node(0).parts;
      until(() -> first.log().add(spare.toMember(), false).get() == null);
      cluster.node(2).close();
      remove(first, "c3");
      remove(first, "c4");
      cluster.node(3).close();
      var note =
          Spare.newBuilder()
              .setAddress(spare.toMember().address())
              .setDetails(spare.toMember().details())
              .setWaitMs(600_000)
              .setKnownRemoval(first.log().lastRemovalOf("c4"));
      store(first, "spare/c4", note.build());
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
    AdminRecord record = AdminRecord.newBuilder().setSetting(setting).build();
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
