package dev.hitless.cli;

import static dev.hitless.cli.SteppedLab.becoming;
import static dev.hitless.cli.SteppedLab.until;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.deploy.Routes;
import dev.hitless.lab.fault.Network;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.relay.Relay;
import dev.hitless.lab.relay.Wire;
import dev.hitless.lab.workload.Fault;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Silent cuts that leave another path. Each client here knows one controller, so none hedges. */
class PartialCutIT implements Routes {
  private static final List<String> SWITCHES = List.of("a", "b", "c");
  private static final int TENANTS = 18;
  private static final int TIMEOUT_MS = 30_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  private final Map<List<String>, Wire> wires = new HashMap<>();
  private final Map<String, List<String>> detours = new HashMap<>();
  private final List<Relay> relays = new ArrayList<>();
  private SteppedLab lab;
  private Network network;
  private List<ControllerSite> controllers;
  private List<HitlessClient> clients;

  @BeforeEach
  void start() throws IOException {
    lab = new SteppedLab(scratch, SWITCHES);
    controllers = lab.site.layout().controllers();
    SWITCHES.forEach(this::wireUp);
    network =
        new Network(
            lab.site, List.of(new Fault.IsolateController(Fault.Target.ALL, Duration.ZERO)));
    lab.start(this);
    lab.run("cluster wait").succeeded();
    clients = controllers.stream().map(one -> lab.clientOf(List.of(one))).toList();
  }

  @AfterEach
  void stop() {
    lab.close();
    relays.forEach(Relay::close);
    network.close();
  }

  @Test
  void commitsGoOnWhileSomePathIsLeftAndOperatorsSeeEachCut() {
    commitEverywhere(1);
    for (int i = 0; i < SWITCHES.size(); i++) {
      wire(SWITCHES.get(i), controllers.get(i)).cut();
    }
    commitEverywhere(2);
    for (ControllerSite one : controllers) {
      until("it counts one", () -> lab.metric(one, "switches_relayed") == 1);
      awaitOutput("cluster status", one.name() + " reaches 1 of the switches only through another");
    }
    awaitOutput("switch show a", "a is cut from " + controllers.getFirst().name());

    // One follower is now two hops from switch a.
    List<ControllerSite> followers =
        controllers.stream().filter(one -> lab.metric(one, "is_leader") == 0).toList();
    wires.values().stream().filter(Wire::isCut).forEach(Wire::mend);
    awaitNoRelays();
    controllers.stream()
        .filter(one -> !one.equals(followers.getFirst()))
        .forEach(one -> wire("a", one).cut());
    Wire between = network.wireBetween(followers.getFirst().name(), followers.getLast().name());
    between.cut();
    commitEverywhere(3);
    for (ControllerSite one : followers) {
      assertThat(lab.metric(one, "peers_relayed")).isOne();
    }
    assertThat(lab.metric(followers.getLast(), "switches_relayed")).isOne();
    awaitOutput(
        "cluster status",
        followers.getFirst().name() + " is cut from " + followers.getLast().name());

    between.mend();
    wires.values().stream().filter(Wire::isCut).forEach(Wire::mend);
    awaitNoRelays();
    for (String id : SWITCHES) {
      until(
          "the writes that were held up have undone nothing",
          () -> lab.prioritiesOn(id).equals(nCopies(TENANTS, 3)));
    }
  }

  private void awaitOutput(String command, String text) {
    until(text, () -> lab.run(command).out().contains(text));
  }

  private void awaitNoRelays() {
    for (ControllerSite one : controllers) {
      until(
          "every path is direct again",
          () -> lab.metric(one, "switches_relayed") + lab.metric(one, "peers_relayed") == 0);
    }
  }

  /** On every switch. Each commit goes through every controller, so each must reach all owners. */
  private void commitEverywhere(int priority) {
    var outcomes = new ArrayList<CompletableFuture<Outcome>>();
    for (int tenant = 0; tenant < TENANTS; tenant++) {
      var request = becoming("tenant-" + tenant, priority, SWITCHES).setTimeoutMs(TIMEOUT_MS);
      clients.forEach(client -> outcomes.add(client.commit(request.build())));
    }
    assertThat(outcomes)
        .map(CompletableFuture::join)
        .allMatch(
            outcome ->
                outcome instanceof Outcome.Committed(var status)
                    && status.getPendingSwitchesCount() == 0);
  }

  private Wire wire(String switchId, ControllerSite controller) {
    return wires.computeIfAbsent(List.of(switchId, controller.name()), _ -> new Wire());
  }

  private void wireUp(String switchId) {
    for (ControllerSite one : controllers) {
      Wire wire = wire(switchId, one);
      relays.add(
          new Relay(new InetSocketAddress(one.host(), one.agentPort()), (_, _) -> List.of(wire)));
      String address = Layout.LOOPBACK + ":" + relays.getLast().port();
      detours.computeIfAbsent(switchId, _ -> new ArrayList<>()).add(address);
    }
  }

  @Override
  public Optional<List<String>> detourFrom(String switchId) {
    return Optional.ofNullable(detours.get(switchId));
  }

  @Override
  public String amongControllers(String host, int port) {
    return network.amongControllers(host, port);
  }
}
