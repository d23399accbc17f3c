package dev.hitless.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.JsonFormat;
import dev.hitless.checker.model.Json;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpectedChangesTest {
  private static final String FILE =
      """
      tenant: shop
      endpoints:
        a: {switch: leaf-1, port: 1, vlan: 7, address: 10.0.0.1}
        b: {switch: leaf-1, port: 2, vlan: 7, address: 10.0.0.2}
      rules:
      - allow: {from: a, to: b, protocol: tcp, ports: 443, replies: true}
      """;

  private final ExpectedChanges expected;

  ExpectedChangesTest(@TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve("fabric.json"),
        "{\"switches\": [{\"id\": \"leaf-1\", \"capacity\": 100}], \"links\": []}");
    expected = new ExpectedChanges(Workload.in(dir));
  }

  @Test
  void theRulesOfAnEarlierReleaseGiveWayToThisOnes() throws IOException {
    Network network = NetworkReader.read("shop.yaml", FILE);
    String earlier = lineWithRulesOf(network.belowLevel10());

    assertThat(Json.change(expected.of(earlier)))
        .isEqualTo(Json.change(lineWithRulesOf(network)))
        .isNotEqualTo(Json.change(earlier));
  }

  @Test
  void soDoThoseBesideAnEdit() throws IOException {
    Network network = NetworkReader.read("shop.yaml", FILE.replace("10.0.0.2", "0.0.0.0/0"));
    String earlier =
        lineWithRulesOf(network.belowLevel14()).replaceFirst("\"network\": \".*\"", "\"edit\": {}");

    assertThat(Json.change(expected.of(earlier)))
        .isEqualTo(Json.change(lineWithRulesOf(network)))
        .isNotEqualTo(Json.change(earlier));
  }

  @Test
  void anyOtherRulesStayAsTheWorkloadHasThem() throws IOException {
    String other = lineWithRulesOf(NetworkReader.read("shop.yaml", FILE.replace("443", "80")));

    assertThat(expected.of(other)).isEqualTo(other);
  }

  private static String lineWithRulesOf(Network network) throws IOException {
    Fabric fabric = new Fabric.Builder().add(new SwitchId("leaf-1"), 100, false).build();
    var rules = PolicyWriter.difference(Compiler.compile(network, fabric, Policy.NONE)).getPut();
    return JsonFormat.printer()
        .print(
            CommitRequest.newBuilder()
                .setTenant("shop")
                .setNetwork(FILE)
                .setReplace(true)
                .setPut(rules));
  }
}
