package dev.hitless.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Two leaves and a spine under {@code ovs-testcontroller}, each an Open vSwitch in a network
 * namespace of its own, with Linux hosts on veth pairs.
 */
final class ForeignFabric implements AutoCloseable {
  static final List<String> SWITCHES = List.of("leaf-1", "leaf-2", "spine");

  private static final String PLUG_IN = "ip link set %1$s addrgenmode none; ip link set %1$s up; ";

  /** A network namespace, which lasts as long as its first process. */
  final class Namespace {
    private final long pid;

    private Namespace(long pid) {
      this.pid = pid;
    }

    String run(String script) {
      return Finished.run(shell(script), folder).succeeded();
    }

    /** What it prints goes to the file of that name. */
    Process start(String name, String program) throws IOException {
      return launch(name, shell("exec " + program));
    }

    private ProcessBuilder shell(String script) {
      return new ProcessBuilder(
          "nsenter",
          "--net",
          "--target=" + pid,
          "sh",
          "-ec",
          "PATH=$PATH:/usr/sbin:/sbin; " + script);
    }
  }

  private final Path folder;
  private final Map<String, PrivateOvs> switches = new HashMap<>();
  private final Map<String, Namespace> namespaces = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();
  private final List<Process> controllers = new ArrayList<>();

  ForeignFabric(Path folder) {
    this.folder = folder;
  }

  void cable() throws IOException {
    for (String id : SWITCHES) {
      Namespace own = namespace();
      namespaces.put(id, own);
      PrivateOvs ovs =
          PrivateOvs.start(
              folder.resolve(id),
              (daemon, command) ->
                  own.start(id + "/" + daemon, String.join(" ", command)).toHandle());
      switches.put(id, ovs);
      ovs.vsctl(
          "set",
          "Bridge",
          "br0",
          "protocols=" + (id.equals("spine") ? "OpenFlow10" : "OpenFlow13"));
    }
    for (int leaf = 1; leaf <= 2; leaf++) {
      plug("spine", leaf, requireNonNull(namespaces.get("leaf-" + leaf)), "p49");
      addPort("leaf-" + leaf, 49);
    }
  }

  Namespace host(String leaf, int port, String mac, String address) throws IOException {
    Namespace host = namespace();
    plug(leaf, port, host, "eth0");
    // Open vSwitch in user space doesn't finish the checksums that Linux leaves to a card.
    host.run(
        "ip link set eth0 address %s; ip address add %s/24 dev eth0; ethtool --offload eth0 tx off"
            .formatted(mac, address));
    return host;
  }

  /** It installs those flows, and acts as a learning switch for all that they leave. */
  void startController(String id, String flows) throws IOException {
    Path home = folder.resolve(id);
    Path file = Files.writeString(home.resolve("flows"), flows);
    controllers.add(
        launch(
            id + "/controller",
            new ProcessBuilder(
                "ovs-testcontroller",
                "--unixctl=none",
                // Under OpenFlow 1.0, a flow with no wildcard outranks all others.
                "--wildcards=0x200000",
                "--with-flows",
                file.toString(),
                "punix:" + home.resolve("old"))));
    ovs(id).vsctl("set-controller", "br0", "unix:" + home.resolve("old"));
  }

  void stopControllers() {
    controllers.forEach(each -> each.destroyForcibly().onExit().join());
  }

  PrivateOvs ovs(String id) {
    return requireNonNull(switches.get(id));
  }

  String ofctl(String id, String words) {
    return requireNonNull(namespaces.get(id))
        .run(
            "OVS_RUNDIR=%s ovs-ofctl -O OpenFlow10,OpenFlow13,OpenFlow14 %s"
                .formatted(folder.resolve(id), words));
  }

  /** It ends with the fabric. */
  Process launch(String name, ProcessBuilder command) throws IOException {
    processes.add(
        command
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start());
    return processes.getLast();
  }

  @Override
  public void close() {
    for (Process each : processes.reversed()) {
      List<ProcessHandle> children = each.descendants().toList();
      each.destroyForcibly().onExit().join();
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private Namespace namespace() throws IOException {
    processes.add(new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start());
    // Only once it speaks is it sure to have left our namespace.
    assertThat(processes.getLast().inputReader().readLine()).isEmpty();
    return new Namespace(processes.getLast().pid());
  }

  private void plug(String id, int port, Namespace far, String farName) throws IOException {
    requireNonNull(namespaces.get(id))
        .run(
            "ip link add p%d type veth peer name %s netns %d; ".formatted(port, farName, far.pid)
                + PLUG_IN.formatted("p" + port));
    far.run(PLUG_IN.formatted(farName));
    addPort(id, port);
  }

  private void addPort(String id, int port) throws IOException {
    ovs(id)
        .vsctl(
            "add-port br0 p%1$d -- set Interface p%1$d ofport_request=%1$d"
                .formatted(port)
                .split(" "));
  }
}
