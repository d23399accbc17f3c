package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.node.ControllerServer;
import dev.hitless.controller.server.node.ControllerSettings;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.lab.process.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real controllers in this JVM, one of which is away. */
class ForceStartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int REFUSED = 3;
  private static final int UNKNOWN = 4;

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

  @Test
  void bothStartOnceEachIsToldAndTheHoldDoesNotWaitForTheFirst(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> founders = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    try (var first = start(founders.get(0));
        var second = start(founders.get(1));
        var _ = start(founders.get(2))) {
      cluster(founders.getFirst(), "init").succeeded();
      await().atMost(PATIENCE).until(() -> first.isReady() && second.isReady());
    }
    for (ControllerSettings each : founders) {
      withoutProof(each, folder);
    }
    try (var told = new ControllerServer(founders.get(0), failures::add);
        var other = new ControllerServer(founders.get(1), failures::add)) {
      other.joinWhenCaughtUp();

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(forceStart(founders.getFirst(), false).succeeded())
                      .contains("c1 is waiting for c3", "Nothing was done", "lost for good"));
      assertThat(told.isReady() || other.isReady()).isFalse();

      await()
          .atMost(PATIENCE)
          .until(() -> forceStart(founders.getFirst(), true).out().contains("forced at c2 too"));
      await()
          .atMost(PATIENCE)
          .until(() -> forceStartAtEach(founders).code() == 0 && other.isReady());
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(cluster(founders.get(1), "status").out())
                      .contains("started by force"));
      await()
          .atMost(PATIENCE)
          .until(() -> run(founders.get(1), "restore", "--confirm").code() == 0);

      told.joinWhenCaughtUp();
      await().atMost(PATIENCE).until(told::isReady);
      // A hold that it owed would be recorded before any administrator's change.
      await().atMost(PATIENCE).until(() -> cluster(founders.getFirst(), "hold").code() == 0);
      assertThat(cluster(founders.getFirst(), "status").succeeded())
          .doesNotContain("started by force");
      assertThat(failures).isEmpty();
    }
  }

  @Test
  void initFoundsOnceAndIsRefusedWhereALedgerIsInUseOrWaits(@TempDir Path folder) throws Exception {
    List<ControllerSettings> founders = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    ControllerSettings first = founders.getFirst();
    try (var _ = start(first);
        var _ = start(founders.get(1))) {
      assertThat(cluster(first, "init", "--timeout=1s").exitedWith(UNKNOWN))
          .contains("c3: no member that has answered holds a ledger");
      try (var _ = start(founders.get(2))) {
        assertThat(cluster(first, "status").exitedWith(UNKNOWN))
            .contains("waiting for `hitless cluster init`");

        assertThat(cluster(first, "init").succeeded()).contains("a new cluster of c1, c2, c3");
        assertThat(cluster(founders.get(2), "init").succeeded()).contains("Nothing was done");

        Path fabric =
            Files.writeString(
                folder.resolve("fabric.json"),
                "{\"switches\": [{\"id\": \"s\", \"capacity\": 9}]}");
        run(first, "fabric", "apply", "-f", fabric.toString()).succeeded();
        assertThat(cluster(first, "init").exitedWith(REFUSED)).contains("is in use");
      }
    }
    Files.move(first.dataDirectory(), folder.resolve("lost"));
    try (var _ = start(first);
        var _ = start(founders.get(1))) {
      assertThat(cluster(first, "init").exitedWith(REFUSED)).contains("holds a ledger");
    }
    assertThat(failures).isEmpty();
  }

  /** The first hears of the second's stop, and nothing of the forced start that follows it. */
  @Test
  void nobodyVouchesForAStopThatAForcedStartHasOutdated(@TempDir Path folder) throws Exception {
    List<ControllerSettings> founders = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    try (var first = start(founders.get(0))) {
      try (var second = start(founders.get(1))) {
        try (var third = start(founders.get(2))) {
          cluster(founders.getFirst(), "init").succeeded();
          await()
              .atMost(PATIENCE)
              .until(() -> first.isReady() && second.isReady() && third.isReady());
        }
        await().atMost(PATIENCE).until(() -> readsLedger(founders.get(0)));
        second.leave();
      }
      List<ControllerSettings> apart = onOtherPorts(founders);
      try (var _ = start(apart.get(1));
          var _ = start(apart.get(2))) {
        await().atMost(PATIENCE).until(() -> forceStartAtEach(apart.subList(1, 3)).code() == 0);
        await().atMost(PATIENCE).until(() -> isHeldByForce(apart.get(1)));
      }
      Files.move(founders.get(1).dataDirectory(), folder.resolve("lost"));

      try (var second = start(founders.get(1))) {
        await()
            .atMost(PATIENCE)
            .until(
                () ->
                    second.isReady()
                        || forceStart(founders.get(1), false).out().contains("waiting for c3:"));
        assertThat(second.isReady()).as("it serves without what only c3 holds").isFalse();
        try (var _ = start(founders.get(2))) {
          await().atMost(PATIENCE).until(() -> isHeldByForce(founders.get(1)));
        }
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aControllerThatOutlivesAForcedStartIsHeldBeforeItAnswersAnything(@TempDir Path folder)
      throws Exception {
    List<ControllerSettings> founders = InProcessCluster.in(folder, List.of("c1", "c2", "c3"));
    try (var survivor = start(founders.get(0))) {
      try (var _ = start(founders.get(1));
          var _ = start(founders.get(2))) {
        cluster(founders.getFirst(), "init").succeeded();
        await().atMost(PATIENCE).until(survivor::isReady);
      }

      withoutProof(founders.get(1), folder);
      // It votes and never joins, like one that takes long to load its ledger.
      try (var _ = new ControllerServer(founders.get(1), failures::add)) {
        await().atMost(PATIENCE).until(() -> forceStart(founders.get(1), true).code() == 0);
        await().atMost(PATIENCE).until(() -> readsLedger(founders.get(0)));

        assertThat(cluster(founders.get(0), "status").succeeded()).contains("started by force");
      }
    }
    assertThat(failures).isEmpty();
  }

  /** On the very folder that it left, it would need no force. */
  private static void withoutProof(ControllerSettings controller, Path scratch) throws IOException {
    Path disk = controller.dataDirectory();
    Folders.copy(Files.move(disk, scratch.resolve("left-" + controller.name())), disk);
  }

  private ControllerServer start(ControllerSettings settings) throws Exception {
    var node = new ControllerServer(settings, failures::add);
    node.joinWhenCaughtUp();
    return node;
  }

  /** The same disks and certificates, out of reach of those that run with the founders' ports. */
  private static List<ControllerSettings> onOtherPorts(List<ControllerSettings> founders)
      throws IOException {
    String host = founders.getFirst().listening().api().getHostString();
    var taken = new HashSet<Integer>();
    for (ControllerSettings each : founders) {
      ControllerSettings.Listening at = each.listening();
      Stream.of(at.api(), at.agents(), at.peers(), at.ledger())
          .forEach(one -> taken.add(one.getPort()));
    }
    var listening = new ArrayList<ControllerSettings.Listening>();
    var members = new ArrayList<ControllerAddresses>();
    for (ControllerSettings each : founders) {
      InetSocketAddress peers = freePort(host, taken);
      InetSocketAddress ledger = freePort(host, taken);
      listening.add(
          new ControllerSettings.Listening(
              each.listening().api(), each.listening().agents(), peers, ledger));
      members.add(
          new ControllerAddresses(
              each.name().value(),
              host + ":" + ledger.getPort(),
              host + ":" + peers.getPort(),
              Optional.empty()));
    }
    return founders.stream()
        .map(
            each ->
                new ControllerSettings(
                    each.name(),
                    each.dataDirectory(),
                    each.certificates(),
                    listening.get(founders.indexOf(each)),
                    members,
                    false,
                    each.electionTimeout(),
                    each.coreSettings()))
        .toList();
  }

  private static InetSocketAddress freePort(String host, Set<Integer> taken) throws IOException {
    while (true) {
      try (var socket = new ServerSocket(0, 1, InetAddress.getByName(host))) {
        if (taken.add(socket.getLocalPort())) {
          return new InetSocketAddress(host, socket.getLocalPort());
        }
      }
    }
  }

  private static boolean readsLedger(ControllerSettings controller) {
    return run(controller, "get").code() == 0;
  }

  private static boolean isHeldByForce(ControllerSettings controller) {
    return cluster(controller, "status").out().contains("started by force");
  }

  private static Finished forceStart(ControllerSettings controller, boolean acceptRisk) {
    return cluster(controller, "force-start", "--accept-risk=" + acceptRisk);
  }

  private static Finished forceStartAtEach(List<ControllerSettings> controllers) {
    return run(controllers, "cluster", "force-start", "--accept-risk");
  }

  private static Finished cluster(ControllerSettings controller, String... words) {
    return run(controller, "cluster", words);
  }

  private static Finished run(ControllerSettings controller, String command, String... words) {
    return run(List.of(controller), command, words);
  }

  private static Finished run(
      List<ControllerSettings> controllers, String command, String... words) {
    ControllerSettings controller = controllers.getFirst();
    var arguments = new ArrayList<>(List.of(command));
    arguments.addAll(List.of(words));
    arguments.add(
        controllers.stream()
            .map(each -> each.listening().api())
            .map(api -> api.getHostString() + ":" + api.getPort())
            .collect(Collectors.joining(",", "--controller=", "")));
    arguments.add("--ca=" + controller.certificates().resolve("ca.pem"));
    arguments.add("--token-file=" + controller.certificates().resolve("admin.token"));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }
}
