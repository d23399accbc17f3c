package dev.hitless.cli;

import static org.awaitility.Awaitility.await;

import dev.hitless.client.ClientSettings;
import dev.hitless.client.HitlessClient;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.deploy.Health;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.layout.Halls;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.observe.Flows;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.StartCaches;
import dev.hitless.lab.workload.Workload;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;

/** A lab whose processes a test starts, signals and reroutes itself, one step at a time. */
final class SteppedLab implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(3);
  static final String NO_WARM_UP = "--warm-up-ms=0";

  final Site site;
  private final OwnLab prepared;
  private final Health health;
  private final List<HitlessClient> clients = new ArrayList<>();

  /** Three controllers, and these switches, without links, each with its own processes. */
  SteppedLab(Path scratch, List<String> switchIds) throws IOException {
    this(scratch, switchIds, TestLab.JARS);
  }

  SteppedLab(Path scratch, List<String> switchIds, Path jars) throws IOException {
    this(withFabricOf(switchIds, scratch), Dataplane.BUILTIN, jars);
  }

  /** With the fabric, and the edge ports, of the workload in that folder. */
  SteppedLab(Path scratch, Dataplane dataplane, Path jars) {
    this(scratch, dataplane, jars, Halls.NONE);
  }

  SteppedLab(Path scratch, Dataplane dataplane, Path jars, Halls halls) {
    prepared = new OwnLab(scratch.resolve("lab"), Workload.in(scratch), dataplane, 1, halls);
    Site plain = prepared.lab().site();
    Jvm jvm = jvmOf(jars);
    site = new Site(plain.dir(), plain.layout(), plain.fabric(), plain.supervisor(), jvm);
    health = new Health(site.dir().ca());
  }

  private static Path withFabricOf(List<String> switchIds, Path scratch) throws IOException {
    var switches = switchIds.stream().map(id -> Map.of("id", id, "capacity", 100)).toList();
    JsonFiles.write(scratch.resolve("fabric.json"), Map.of("switches", switches));
    return scratch;
  }

  static Jvm jvmOf(Path jars) {
    Build build = Build.of(jars + "/*");
    boolean cached = jars.equals(TestLab.JARS);
    return new Jvm(
        cached ? StartCaches.addTo(build) : build, cached, Map.of(), List.of(NO_WARM_UP));
  }

  Lab startWithoutFabric(Routes routes) {
    Lab lab = Lab.at(site, routes);
    lab.start().write(site.dir().labFile());
    return lab;
  }

  Lab start(Routes routes) {
    Lab lab = startWithoutFabric(routes);
    until("the fabric is put", () -> run("fabric apply -f " + site.dir().fabricFile()).code() == 0);
    return lab;
  }

  static void until(String what, Callable<Boolean> condition) {
    await(what).atMost(PATIENCE).until(condition);
  }

  Finished run(String words) {
    return Finished.inProcess((words + " --lab=" + site.dir().root()).split(" "));
  }

  /** Closed with the lab. */
  HitlessClient clientOf(List<Layout.ControllerSite> controllers) {
    List<URI> urls = controllers.stream().map(one -> URI.create(one.url())).toList();
    var settings =
        new ClientSettings(urls, Optional.of(site.dir().ca()), Optional.of(file().token()));
    clients.add(HitlessClient.connect(settings));
    return clients.getLast();
  }

  /** Makes the tenant's policy one rule on each of these switches, known by its priority. */
  static CommitRequest.Builder becoming(String tenant, int priority, List<String> switchIds) {
    var rule = RuleSpec.newBuilder().setPriority(priority);
    rule.setAction(ActionSpec.newBuilder().setDrop(true));
    var rules = Items.newBuilder();
    switchIds.forEach(id -> rules.addRules(rule.setSwitch(id)));
    return CommitRequest.newBuilder()
        .setTenant(tenant)
        .setRequestId("priority-" + priority)
        .setReplace(true)
        .setPut(rules)
        .setWait(CommitState.IN_FORCE)
        .setTimeoutMs((int) PATIENCE.toMillis());
  }

  /** Of the rules that the switch itself says it holds, in order. */
  List<Integer> prioritiesOn(String switchId) {
    var own = file().switches().stream().filter(one -> one.id().equals(switchId)).findAny();
    List<Integer> priorities = new ArrayList<>();
    try (SwitchClient client = Loops.openflow(own.orElseThrow().openflow())) {
      Waiting.result(
          "read " + switchId,
          client.dump(
              FlowFilter.ALL.table(Flows.RULES), (flow, _) -> priorities.add(flow.priority())));
    }
    return priorities.stream().sorted().toList();
  }

  /** Waits for the controller to answer. */
  long metric(Layout.ControllerSite controller, String name) {
    return await(name)
        .atMost(PATIENCE)
        .until(() -> health.fetch(controller.url() + "/metrics"), Optional::isPresent)
        .orElseThrow()
        .lines()
        .filter(line -> line.startsWith("hitless_" + name + " "))
        .map(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
        .findAny()
        .orElseThrow();
  }

  /** What one process of agents says it did, such as {@code rejected 4 5}, without the times. */
  List<String> witnessOf(String process) throws IOException {
    return Files.readAllLines(site.dir().witnesses().resolve(process)).stream()
        .map(line -> line.split(" ", 3)[2])
        .toList();
  }

  LabFile file() {
    return LabFile.read(site.dir().labFile());
  }

  @Override
  public void close() {
    clients.forEach(HitlessClient::close);
    prepared.close();
  }
}
