package dev.hitless.controller.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.controller.link.ControllerAddresses;
import dev.hitless.policy.DigestKey;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.Founding;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.Member;
import dev.hitless.wire.ledger.OwnershipRecord;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipApiTest {
  @TempDir Path folder;

  @Test
  void controllerIsAddedTakesShardsHandsThemOverAndIsRemoved() throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      Rest api = cluster.api(0);
      api.send("DELETE", "/v1/cluster/controllers/c1", "").problem(409, "CONFLICT");
      ControllerAddresses c2 = cluster.startJoiner(folder, "c2");
      String addition =
          "{'name': 'c2', 'ledgerAddress': '%s', 'peerAddress': '%s', 'listener': true}";
      api.send("POST", "/v1/cluster/controllers", addition.formatted(c2.ledger(), c2.peer())).ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);

      String handover = "/v1/cluster/controllers/c2/handover";
      assertThat(shardsOfSecond(api.send("POST", handover, "{}"))).isZero();
      api.send("POST", handover, "{'resume': true}").ok();
      await().atMost(TestCluster.PATIENCE).until(() -> shardsOfSecond(api.get("/v1/cluster")) > 0);

      JsonNode after = api.send("DELETE", "/v1/cluster/controllers/c2", "").ok();
      assertThat(after.get("controllers").findValuesAsText("name")).containsExactly("c1");
      cluster.assertUnharmed();
    }
  }

  private static int shardsOfSecond(Rest.Reply status) {
    return status.ok().at("/controllers/1/shardCount").asInt(-1);
  }

  @Test
  void formatLevelRisesOnlyWhenAskedAndEveryNodeUnderstandsIt() throws Exception {
    try (var cluster = new TestCluster(folder, MembershipApiTest::foundAtLevelOne, "c1")) {
      Rest api = cluster.api(0);
      assertThat(api.get("/v1/cluster").ok().get("level").asInt()).isOne();
      assertThat(api.send("POST", "/v1/cluster/raise-level", "{}").problem(409, "CONFLICT"))
          .contains("the agent of dead");
      api.send("POST", "/v1/switches/dead/evict", "{}").ok();

      await()
          .atMost(TestCluster.PATIENCE)
          .untilAsserted(() -> api.send("POST", "/v1/cluster/raise-level", "{}").ok());
      assertThat(api.get("/v1/cluster").ok().get("level").asInt()).isEqualTo(FormatLevel.SUPPORTED);
      cluster.assertUnharmed();
    }
  }

  /** Writes the first map as the oldest release would have. */
  private static void foundAtLevelOne(Node node) {
    var map =
        OwnershipRecord.newBuilder()
            .setEpoch(1)
            .setFounding(
                Founding.newBuilder()
                    .setClusterId(1)
                    .setDigestKey(DigestKeys.write(new DigestKey(1, 2))))
            .addMembers(Member.newBuilder().setName("c1").setLevel(1))
            .addOwners("c1");
    node.parts.log().append(LedgerRecord.newBuilder().setOwnership(map).build().toByteArray());
  }
}
