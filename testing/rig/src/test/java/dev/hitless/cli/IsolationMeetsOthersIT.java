package dev.hitless.cli;

import static dev.hitless.cli.SpineLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Supervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An isolated Open vSwitch beside holds, restores, drains, moves and rollbacks. The till is on
 * leaf-1, and may use one port of the vault, on leaf-2. A dark switch keeps its tables.
 */
class IsolationMeetsOthersIT {
  private static final int REFUSED = 3;
  private static final int DROPPED = 5;
  private static final int PARTLY_DONE = 6;
  private static final String NETWORK =
      """
      tenant: shop
      endpoints:
        till: {switch: %s, vlan: 10, address: 10.0.0.1}
        vault: {switch: leaf-2, port: 1, vlan: 10, address: 10.0.0.2}
      rules:
        - allow: {from: till, to: vault, protocol: udp, ports: %d}
      """;
  private static final String FIRST_PLACE = "leaf-1, port: 1";

  private SpineLab lab;
  private Path scratch;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    scratch = folder;
    lab = new SpineLab(scratch, Dataplane.OVS);
    apply(FIRST_PLACE, 80);
    awaitDelivery(80);
  }

  @AfterEach
  void stop() {
    lab.close();
  }

  @Test
  void aDarkSwitchDoesNotKeepTheHoldOfAnUnprovenStart() throws IOException {
    darken("leaf-1");
    killControllersAndTheirProofs().forEach(supervisor()::restart);
    awaitShown("cluster status", "leaf-1");

    awaitShown("switch list --isolated", "leaf-1");
    apply(FIRST_PLACE, 81);

    returnsOnlyWithItsAgent("leaf-1", 80, 81);
  }

  @Test
  void norDoesOneThatStaysOffAfterTheWholeSiteHasLostItsPower() throws IOException {
    List<String> others = List.of("leaf-1", "leaf-2", "spine-1");
    List<String> controllers = killControllersAndTheirProofs();
    powerOff(List.of("spine-2"));
    powerOff(others);

    powerOn(others);
    controllers.forEach(supervisor()::restart);

    awaitShown("switch list --isolated", "spine-2");
    awaitDelivery(80);
    apply(FIRST_PLACE, 81);
    probe(81).succeeded();
  }

  @Test
  void aLeafThatReturnsBlankBesideAMuteSpineTakesTheOtherAndServesItsNewPort() throws IOException {
    eventually().untilAsserted(() -> lab.run("switch isolate leaf-1").succeeded());
    powerOff(List.of("leaf-1"));
    apply("leaf-1, port: 2", 81);
    lab.silence("spine-1");

    powerOn(List.of("leaf-1"));

    eventually().until(() -> !lab.run("switch list --isolated").succeeded().contains("leaf-1"));
    awaitDelivery(81);
    probe(80).exitedWith(DROPPED);
    awaitShown("link list --down", "awaits a silent agent");
    awaitShown("cluster status", "spine-1 keeps a link closed");
    lab.revive("spine-1");
    eventually().until(() -> !lab.run("link list --down").out().contains("awaits a silent agent"));
  }

  @Test
  void aRestoreThatKnowsNothingOfAnIsolationOpensNoLink() throws IOException {
    Path backup = scratch.resolve("backup.zip");
    lab.run("backup --to " + backup).succeeded();
    apply(FIRST_PLACE, 81);
    darken("leaf-1");
    awaitShown("switch list --isolated", "leaf-1");
    apply(FIRST_PLACE, 82);

    List<String> names = killControllers();
    for (String name : names) {
      lab.parts().controllers().emptyDisk(name);
      var command = new ArrayList<>(supervisor().commandOf(name));
      command.add("--restore-from=" + backup);
      Finished.run(new ProcessBuilder(command), scratch).succeeded();
    }
    names.forEach(supervisor()::restart);
    for (var controller : lab.file().controllers()) {
      eventually()
          .untilAsserted(
              () ->
                  assertThat(lab.run("restore --controller " + controller.url()).out())
                      .containsPattern("Not heard from +leaf-1\n"));
    }
    lab.run("restore --confirm --without-unreachable").succeeded();

    returnsOnlyWithItsAgent("leaf-1", 81, 80);
  }

  @Test
  void aMachineMovesOffAnIsolatedLeafAndARollbackTakesItBack() throws IOException {
    darken("leaf-1");
    awaitShown("switch list --isolated", "leaf-1");

    apply("leaf-2, port: 2", 81);
    probe(81).succeeded();
    lab.run("rollback shop --to 1 --timeout 2m").succeeded();

    lab.parts().switches().resume(List.of("leaf-1"));
    lab.revive("leaf-1");
    awaitDelivery(80);
  }

  @Test
  void theOtherSpineIsNeitherSafeToUnplugNorTakenOut() throws IOException {
    // It is refused until the links of spine-1 are up.
    eventually().untilAsserted(() -> lab.run("switch isolate spine-2").succeeded());
    apply(FIRST_PLACE, 81);
    awaitDelivery(81);

    assertThat(lab.run("switch isolate spine-1").exitedWith(REFUSED)).contains("leaf-1");
    lab.run("fabric drain spine-1 --wait --timeout 5s").exitedWith(PARTLY_DONE);
    probe(81).succeeded();
  }

  /** Until then it lets the old port through, and its neighbours must not. */
  private void returnsOnlyWithItsAgent(String id, int oldPort, int newPort) {
    lab.parts().switches().resume(List.of(id));
    awaitShown("switch show spine-1", "closed: distrusted");
    probe(oldPort).exitedWith(DROPPED);

    lab.revive(id);
    awaitDelivery(newPort);
    probe(oldPort).exitedWith(DROPPED);
  }

  private void darken(String id) {
    lab.silence(id);
    lab.parts().switches().pause(List.of(id));
  }

  private void powerOff(List<String> ids) {
    lab.parts().agents().kill(ids);
    lab.parts().switches().powerOff(ids);
  }

  private void powerOn(List<String> ids) {
    lab.parts().switches().powerOn(ids);
    lab.parts().agents().revive(ids);
  }

  /** A copy of a disk is no proof that it holds all that its controller acknowledged. */
  private List<String> killControllersAndTheirProofs() throws IOException {
    List<String> names = killControllers();
    for (String name : names) {
      Path disk = lab.parts().site().dir().controllerDisk(name);
      Folders.copy(Files.move(disk, scratch.resolve("left-" + name)), disk);
    }
    return names;
  }

  private List<String> killControllers() {
    List<String> names = lab.parts().controllers().names();
    supervisor().kill(names.toArray(String[]::new));
    return names;
  }

  private Supervisor supervisor() {
    return lab.parts().site().supervisor();
  }

  private void apply(String till, int port) throws IOException {
    Path file = Files.writeString(scratch.resolve("shop.yaml"), NETWORK.formatted(till, port));
    lab.run("apply --timeout 2m -f " + file).succeeded();
  }

  private Finished probe(int port) {
    return lab.run("probe shop --from till --to vault --protocol udp --port " + port);
  }

  private void awaitDelivery(int port) {
    eventually().untilAsserted(() -> probe(port).succeeded());
  }

  private void awaitShown(String command, String text) {
    eventually().untilAsserted(() -> assertThat(lab.run(command).out()).contains(text));
  }
}
