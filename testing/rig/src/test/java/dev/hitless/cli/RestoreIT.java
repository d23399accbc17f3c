package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.PATIENCE;
import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.plane.PlaneListener;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitState;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RuleSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restores a backup under real frames. A tenant's packets go from leaf-1 to leaf-2 by one spine.
 */
class RestoreIT {
  private static final int REFUSED = 3;
  private static final int MOVED = 10;
  private static final int SAME = 11;
  private static final int LOST = 12;
  private static final int LATER = 13;
  private static final String BY_SPINE_1 = "leaf-1 spine-1 leaf-2 LEFT at leaf-2:1";
  private static final String BY_SPINE_2 = "leaf-1 spine-2 leaf-2 LEFT at leaf-2:2";

  private final BlockingQueue<Trace> traces = new LinkedBlockingQueue<>();
  private SpineLab lab;
  private Path scratch;
  private Tap tap;
  private long lastProbe;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(scratch);
    tap =
        Dataplane.BUILTIN.tap(
            lab.file(),
            new PlaneListener() {
              @Override
              public void onTrace(Trace trace) {
                traces.add(trace);
              }
            });
    tap.awaitListening(List.of("leaf-1", "leaf-2", "spine-1", "spine-2"));
  }

  @AfterEach
  void stop() {
    tap.close();
    lab.close();
  }

  @Test
  void tenantsGoBackAsOneChangeAndASilentSwitchIsCutOffUntilItIsReconciled() throws Exception {
    route(MOVED, 1);
    route(SAME, 1);
    Path backup = backUp();
    Path fetched = scratch.resolve("fetched.zip");
    lab.run("backup --to " + fetched).succeeded();
    route(MOVED, 2);
    int lostNumber = route(LOST, 1).getTenantNumber();

    var done = new AtomicBoolean();
    var journeys = CompletableFuture.supplyAsync(() -> probeUntil(done));
    restoreFrom(fetched, "-");
    assertThat(lab.run("status t" + MOVED).succeeded())
        .as("the switches hold a version that the backup lacks")
        .containsPattern("In force +version 0\nFlipped +0 of 2 edges");
    assertThat(lab.run("restore --confirm").succeeded())
        .contains("Tokens and certificates", "resumed")
        .containsPattern("Agents outside the fabric +spine-3");
    eventually().until(() -> lab.rules("spine-1", lostNumber).isEmpty());
    done.set(true);
    assertThat(journeys.join())
        .containsExactly(
            MOVED + " " + BY_SPINE_2, SAME + " " + BY_SPINE_1, MOVED + " " + BY_SPINE_1);
    assertThat(lab.run("history t" + MOVED).succeeded()).contains("back to version 1");
    CommitStatus moved = route(MOVED, 2);
    CommitStatus same = route(SAME, 2);
    CommitStatus later = route(LATER, 1);
    assertThat(same.getVersion()).isGreaterThan(2).isEqualTo(moved.getVersion() - 1);
    assertThat(later.getTenantNumber())
        .isNotIn(lostNumber, moved.getTenantNumber(), same.getTenantNumber());

    lab.silence("leaf-1");
    restoreFrom(backup, "leaf-1");
    assertThat(lab.run("restore --confirm").exitedWith(REFUSED)).contains("leaf-1", "--without");
    lab.run("restore --confirm --without-unreachable").succeeded();
    assertThat(lab.run("switch show leaf-1").succeeded()).contains("distrusted");
    assertThat(List.of(probe(MOVED), probe(SAME), probe(LATER)))
        .allMatch(journey -> journey.matches("leaf-1 spine-. MISSED.*"));

    lab.revive("leaf-1");
    eventually().until(() -> probe(MOVED).equals(BY_SPINE_1));
    assertThat(probe(SAME)).isEqualTo(BY_SPINE_1);
    assertThat(probe(LATER)).doesNotContain("spine");
    assertThat(route(MOVED, 2).getVersion()).isGreaterThan(moved.getVersion());
    assertThat(route(LOST, 1).getTenantNumber())
        .isNotIn(
            lostNumber, later.getTenantNumber(), moved.getTenantNumber(), same.getTenantNumber());
  }

  @Test
  void aLedgerThatAwaitsARestoreMakesNoNewestBackup() throws IOException {
    Path folder = scratch.resolve("hourly");
    String timer = "backup --keep 2 --to " + folder + "/";
    route(MOVED, 1);
    Path older = backUp();
    route(MOVED, 2);
    lab.run(timer).succeeded();
    Path good = lastIn(folder);

    restoreFrom(older, "-");
    lab.run(timer).succeeded();
    assertThat(lastIn(folder)).isEqualTo(good);
    assertThat(folder).isDirectoryContaining("glob:**/held-hitless-*.zip");

    lab.run("restore --confirm").succeeded();
    lab.run(timer).succeeded();
    assertThat(lastIn(folder)).isGreaterThan(good);
  }

  private static Path lastIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.max(Path::compareTo).orElseThrow();
    }
  }

  /** Each tenant's journeys, leaving out those that are as its last. */
  private List<String> probeUntil(AtomicBoolean done) {
    var changes = new ArrayList<String>();
    var last = new HashMap<Integer, String>();
    while (!done.get()) {
      for (int vlan : List.of(MOVED, SAME)) {
        String journey = probe(vlan);
        if (!journey.equals(last.put(vlan, journey))) {
          changes.add(vlan + " " + journey);
        }
      }
    }
    return changes;
  }

  private String probe(int vlan) {
    tap.send("leaf-1", 1, new Probe(++lastProbe, -1, vlan, 1, 2, 6, 1024, 80).toFrame());
    try {
      Trace trace = Objects.requireNonNull(traces.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS));
      return "%s %s at %s:%d"
          .formatted(
              trace.hops().stream().map(hop -> hop.switchId()).collect(Collectors.joining(" ")),
              trace.ending(),
              trace.switchId(),
              trace.port());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private Path backUp() throws IOException {
    Backup backup =
        lab.client()
            .call(OperatorGrpc.getBackUpMethod(), BackUpRequest.getDefaultInstance(), PATIENCE)
            .join();
    return Files.move(Path.of(backup.getDirectory()), scratch.resolve("backup"));
  }

  /** Returns once every controller has heard from all switches but those. */
  private void restoreFrom(Path backup, String unheard) {
    Supervisor supervisor = lab.parts().site().supervisor();
    List<String> names = lab.parts().controllers().names();
    supervisor.kill(names.toArray(String[]::new));
    for (String name : names) {
      lab.parts().controllers().emptyDisk(name);
      var command = new ArrayList<>(supervisor.commandOf(name));
      command.add("--restore-from=" + backup);
      assertThat(Finished.run(new ProcessBuilder(command), scratch).succeeded())
          .contains("Tokens and certificates");
    }
    names.forEach(supervisor::restart);
    for (LabFile.Controller one : lab.file().controllers()) {
      eventually()
          .untilAsserted(
              () ->
                  assertThat(lab.run("restore --controller " + one.url()).succeeded())
                      .containsPattern("Not heard from +" + unheard + "\n")
                      .contains("spine-3"));
    }
  }

  /** Makes the tenant of that VLAN go through that spine, to the port of the same number. */
  private CommitStatus route(int vlan, int spine) {
    var policy =
        Items.newBuilder()
            .addAttachments(
                AttachmentSpec.newBuilder().setSwitch("leaf-1").setPort(1).setVlan(vlan))
            .addAttachments(
                AttachmentSpec.newBuilder().setSwitch("leaf-2").setPort(spine).setVlan(vlan))
            .addRules(rule("leaf-1", ActionSpec.newBuilder().setOutput(48 + spine)))
            .addRules(rule("spine-" + spine, ActionSpec.newBuilder().setOutput(2)))
            .addRules(rule("leaf-2", ActionSpec.newBuilder().setOutput(spine).setVlan(vlan)));
    return lab.committed(
        CommitRequest.newBuilder()
            .setTenant("t" + vlan)
            .setReplace(true)
            .setPut(policy)
            .setWait(CommitState.COLLECTED)
            .setTimeoutMs((int) PATIENCE.toMillis()));
  }

  private static RuleSpec.Builder rule(String id, ActionSpec.Builder action) {
    return RuleSpec.newBuilder().setSwitch(id).setPriority(1).setAction(action);
  }
}
