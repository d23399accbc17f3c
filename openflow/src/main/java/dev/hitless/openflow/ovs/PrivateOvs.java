package dev.hitless.openflow.ovs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.openflow.connection.Endpoint;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * One Open vSwitch with one bridge, whose database, sockets and logs are all in one folder. It
 * needs no kernel module. The bridge speaks OpenFlow 1.4 only and is in secure fail mode. Ports and
 * limits are kept in the database, so they outlast a restart. Flows don't.
 */
public final class PrivateOvs implements AutoCloseable {
  public static final String BRIDGE = "br0";

  private static final int NOT_FOUND = 127;
  private static final String TIMEOUT = "--timeout=60";
  private static final List<String> DAEMON_FOLDERS = List.of("/usr/sbin", "/usr/local/sbin");

  /** Starts a daemon, for a caller that keeps track of its own processes. */
  public interface Launcher {
    ProcessHandle launch(String daemon, List<String> command) throws IOException;
  }

  private final Path folder;
  private final Launcher launcher;
  private final ProcessHandle database;
  private ProcessHandle forwarder;

  private PrivateOvs(Path folder, Launcher launcher) throws IOException {
    this.launcher = launcher;
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    if (!Files.exists(file("conf.db"))) {
      run(this.folder, List.of("ovsdb-tool", "create", file("conf.db").toString()));
    }
    database =
        daemon("ovsdb-server", file("conf.db").toString(), "--remote=punix:" + file("db.sock"));
    try {
      awaitDatabase();
      forwarder = startForwarder();
    } catch (IOException e) {
      kill(database);
      throw e;
    }
  }

  /** Starts a bridge whose ports are sockets. Keep the folder's path short: it holds sockets. */
  public static PrivateOvs start(Path folder) throws IOException {
    return start(
        folder,
        (daemon, command) ->
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(daemon + ".log").toFile())
                .start()
                .toHandle());
  }

  /** As {@link #start(Path)}, with the daemons started by the caller. */
  public static PrivateOvs start(Path folder, Launcher launcher) throws IOException {
    var ovs = new PrivateOvs(folder, launcher);
    try {
      // The revalidators and handlers would otherwise take a thread for each core.
      ovs.vsctl(
          words(
              "--may-exist add-br %1$s -- set bridge %1$s datapath_type=dummy fail_mode=secure"
                      .formatted(BRIDGE)
                  + " protocols=OpenFlow14 -- set Open_vSwitch ."
                  + " other_config:n-handler-threads=1 other_config:n-revalidator-threads=1"));
      ovs.awaitForwarder();
      return ovs;
    } catch (IOException e) {
      ovs.close();
      throw e;
    }
  }

  /** Where the port of the switch in a folder listens, for frames behind two bytes of length. */
  public static Endpoint.Unix port(Path folder, int port) {
    return new Endpoint.Unix(folder.toAbsolutePath().resolve("p" + port));
  }

  public Endpoint openflow() {
    return new Endpoint.Unix(file(BRIDGE + ".mgmt"));
  }

  /** The socket that {@code ovs-appctl} talks to. */
  public Path controlSocket() {
    return file("ovs-vswitchd." + forwarder.pid() + ".ctl");
  }

  /** The process of {@code ovs-vswitchd}. */
  public ProcessHandle process() {
    return forwarder;
  }

  /**
   * Adds ports that listen at {@link #port}, and ports that dial another switch's to link to it.
   */
  public void addPorts(Collection<Integer> listening, Map<Integer, Endpoint.Unix> dialling)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    listening.forEach(port -> addPort(arguments, port, "pstream=\"p" + port(folder, port) + '"'));
    dialling.forEach((port, peer) -> addPort(arguments, port, "stream=\"" + peer + '"'));
    if (!arguments.isEmpty()) {
      vsctl(arguments.toArray(String[]::new));
    }
  }

  /** Makes each of these tables refuse entries beyond its limit. */
  public void limitTables(Map<Integer, Integer> limits) throws IOException {
    var arguments = new StringBuilder();
    limits.forEach(
        (table, limit) ->
            arguments
                .append("-- --id=@t%d create Flow_Table overflow_policy=refuse".formatted(table))
                .append(" flow_limit=%d -- set bridge %s".formatted(limit, BRIDGE))
                .append(" flow_tables:%1$d=@t%1$d ".formatted(table)));
    vsctl(words(arguments.toString()));
  }

  /** Runs {@code ovs-vsctl}, which waits until the change is in effect, and returns its output. */
  public String vsctl(String... arguments) throws IOException {
    return vsctl(folder, arguments);
  }

  /** As {@link #vsctl(String...)}, for the switch in a folder, whoever started it. */
  public static String vsctl(Path folder, String... arguments) throws IOException {
    return run(folder, command("ovs-vsctl", "--db=unix:" + folder.resolve("db.sock"), arguments));
  }

  /** Runs {@code ovs-ofctl} on the bridge. */
  public String ofctl(String name, String... arguments) throws IOException {
    return ofctlAt(openflow().toString(), name, arguments);
  }

  /** For another bridge than its first. */
  public String ofctlOn(String bridge, String name, String... arguments) throws IOException {
    return ofctlAt(openflow().toString().replace("br0.mgmt", bridge + ".mgmt"), name, arguments);
  }

  private String ofctlAt(String socket, String name, String... arguments) throws IOException {
    var words = new ArrayList<>(List.of("ovs-ofctl", "-OOpenFlow14", name, socket));
    words.addAll(List.of(arguments));
    return run(folder, words);
  }

  /** For the Open vSwitch that runs in that folder. */
  public static String appctl(Path folder, String... arguments) throws IOException {
    return run(folder, command("ovs-appctl", "--target=ovs-vswitchd", arguments));
  }

  public String appctl(String... arguments) throws IOException {
    return run(folder, command("ovs-appctl", "--target=" + controlSocket(), arguments));
  }

  /** Kills {@code ovs-vswitchd}, and with it the flows. */
  public void powerOff() {
    kill(forwarder);
  }

  public void powerOn() throws IOException {
    if (!forwarder.isAlive()) {
      forwarder = startForwarder();
      awaitForwarder();
    }
  }

  @Override
  public void close() {
    powerOff();
    kill(database);
  }

  private static void kill(ProcessHandle daemon) {
    daemon.destroyForcibly();
    daemon.onExit().join();
  }

  /** Polls, because Open vSwitch's own programs wait a whole second before they try again. */
  private void awaitDatabase() throws IOException {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (true) {
      try {
        vsctl("--no-wait", "init");
        return;
      } catch (IOException notYet) {
        if (!database.isAlive() || System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    }
  }

  private ProcessHandle startForwarder() throws IOException {
    return daemon("ovs-vswitchd", "unix:" + file("db.sock"), "--enable-dummy", "--disable-system");
  }

  /** Any change to the database is waited for, so one that means nothing shows that it is up. */
  private void awaitForwarder() throws IOException {
    vsctl("set", "Open_vSwitch", ".", "external_ids:pid=" + forwarder.pid());
  }

  private static void addPort(List<String> arguments, int port, String option) {
    String add = "-- --may-exist add-port %s p%2$d -- set interface p%2$d type=dummy";
    arguments.addAll(List.of(words(add.formatted(BRIDGE, port))));
    arguments.addAll(List.of("ofport_request=" + port, "options:" + option));
  }

  private ProcessHandle daemon(String name, String... arguments) throws IOException {
    String program =
        DAEMON_FOLDERS.stream()
            .map(place -> place + "/" + name)
            .filter(path -> Files.isExecutable(Path.of(path)))
            .findFirst()
            .orElse(name);
    List<String> command = new ArrayList<>(List.of(program, "--pidfile"));
    command.addAll(List.of(arguments));
    return launcher.launch(name, inFolder(folder, command));
  }

  private static String run(Path folder, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(inFolder(folder, command)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    try {
      if (process.waitFor() != 0) {
        String hint =
            process.exitValue() == NOT_FOUND ? ". Install the package openvswitch-switch." : "";
        throw new IOException(
            command.getFirst() + " failed in " + folder + ": " + output.strip() + hint);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + command.getFirst());
    }
    return output;
  }

  private static List<String> inFolder(Path folder, List<String> command) {
    List<String> wrapped = new ArrayList<>(List.of("env"));
    Stream.of("OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR")
        .forEach(variable -> wrapped.add(variable + "=" + folder));
    wrapped.addAll(command);
    return wrapped;
  }

  private static List<String> command(String program, String target, String... arguments) {
    return Stream.concat(Stream.of(program, target, TIMEOUT), Stream.of(arguments)).toList();
  }

  private static String[] words(String text) {
    return text.strip().split(" ");
  }

  private Path file(String name) {
    return folder.resolve(name);
  }
}
