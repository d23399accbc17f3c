package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.client.ClientSettings;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.observe.Flows;
import dev.hitless.lab.workload.Workload;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/**
 * Two leaves, cabled through three spines: ports 49 to 51 of leaf-N go to port N of spine-1 to
 * spine-3. The last spine runs, but is not in the fabric that the controllers are given.
 */
final class SpineLab implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);
  static final int CAPACITY = 100;
  private static final List<String> SWITCHES =
      List.of("leaf-1", "leaf-2", "spine-1", "spine-2", "spine-3");

  private final OwnLab own;
  private final Path dir;
  private final LabFile file;
  private final HitlessClient client;
  private final List<HitlessClient> eachController = new ArrayList<>();

  SpineLab(Path scratch) throws IOException {
    this(scratch, Dataplane.BUILTIN);
  }

  SpineLab(Path scratch, Dataplane dataplane) throws IOException {
    dir = scratch.resolve("lab");
    Files.writeString(scratch.resolve("fabric.json"), fabric(3));
    own = new OwnLab(dir, Workload.in(scratch), dataplane, SWITCHES.size());
    file = own.lab().start();
    file.write(dir.resolve("lab.json"));
    client = file.client();
    for (LabFile.Controller one : file.controllers()) {
      var only = List.of(URI.create(one.url()));
      var ca = Optional.of(Path.of(file.ca()));
      eachController.add(
          HitlessClient.connect(new ClientSettings(only, ca, Optional.of(file.token()))));
    }
    run("fabric apply -f " + Files.writeString(scratch.resolve("first.json"), fabric(2)))
        .succeeded();
    // Until then an agent has made no folder, and its switch is bound to no hardware.
    parts().agents().awaitServing(SWITCHES.subList(0, 4));
  }

  private static String fabric(int spines) {
    var switches = new ArrayList<String>();
    var links = new ArrayList<String>();
    for (String id : SWITCHES.subList(0, 2 + spines)) {
      switches.add("{'id': '%s', 'capacity': %d}".formatted(id, CAPACITY));
    }
    for (int spine = 1; spine <= spines; spine++) {
      for (int leaf = 1; leaf <= 2; leaf++) {
        links.add(
            "{'a': {'switch': 'leaf-%d', 'port': %d}, 'b': {'switch': 'spine-%d', 'port': %d}}"
                .formatted(leaf, 48 + spine, spine, leaf));
      }
    }
    return "{'switches': %s, 'links': %s}".formatted(switches, links).replace('\'', '"');
  }

  static ConditionFactory eventually() {
    return Awaitility.await().atMost(PATIENCE).pollInSameThread();
  }

  Lab parts() {
    return own.lab();
  }

  LabFile file() {
    return file;
  }

  HitlessClient client() {
    return client;
  }

  Finished run(String words) {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.add("--lab=" + dir);
    return Finished.inProcess(arguments.toArray(String[]::new));
  }

  CommitStatus committed(CommitRequest.Builder request) {
    Outcome outcome = client.commit(request.build()).join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return ((Outcome.Committed) outcome).status();
  }

  Problem refused(CommitRequest.Builder request) {
    Outcome outcome = client.commit(request.build()).join();
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    return ((Outcome.Refused) outcome).problem();
  }

  /** Kills the switch's agent, and returns once every controller knows. */
  void silence(String id) {
    parts().agents().kill(List.of(id));
    var request = GetSwitchRequest.newBuilder().setId(id).build();
    for (HitlessClient one : eachController) {
      eventually()
          .until(
              () ->
                  !one.call(OperatorGrpc.getGetSwitchMethod(), request, PATIENCE)
                      .join()
                      .getReachable());
    }
  }

  /** Of each controller, as one text. */
  Stream<String> alarmsOfEach() {
    var request = GetClusterRequest.getDefaultInstance();
    return eachController.stream()
        .map(one -> one.call(OperatorGrpc.getGetClusterMethod(), request, PATIENCE).join())
        .map(status -> String.join("\n", status.getAlarmsList()));
  }

  void revive(String id) {
    parts().agents().revive(List.of(id));
    parts().agents().awaitServing(List.of(id));
  }

  /** The entries of all live versions in the real rule table. */
  List<Flow> rules(String id, int tenantNumber) {
    var flows = new ArrayList<Flow>();
    try (SwitchClient direct = Loops.openflow(parts().switches().openflow(id))) {
      direct.dump(FlowFilter.ALL.table(Flows.RULES), (flow, _) -> flows.add(flow)).join();
    }
    return flows.stream().filter(flow -> Flows.tenant(flow) == tenantNumber).toList();
  }

  int ruleLimit(String id) {
    try (SwitchClient direct = Loops.openflow(parts().switches().openflow(id))) {
      return Objects.requireNonNull(direct.tableLimits().join().get(PipelineLayout.RULES));
    }
  }

  @Override
  public void close() {
    client.close();
    eachController.forEach(HitlessClient::close);
    own.close();
  }
}
