package dev.hitless.agent.server.process;

import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.disk.WriteLog;
import dev.hitless.agent.server.metrics.MetricsServer;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.protocol.ServerOutput;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.trust.TrustException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code hitless agent}. */
@Command(
    name = "agent",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Run the agent of one switch, or of many.",
      "To upgrade, start the new agent beside the old one, with the same --data-dir. The old one"
          + " exits by itself."
    },
    footer = {
      "%nExample:",
      "  hitless agent --switch leaf-1=unix:/run/openvswitch/br0.mgmt \\",
      "    --controller c1:7101 --controller c2:7101 --controller c3:7101 \\",
      "    --certificates /etc/hitless/pki --data-dir /var/lib/hitless-agent"
    })
public final class AgentCommand implements Callable<Integer> {
  private static final long SHORTEST_REREAD_PERIOD_MS = 100;

  @Spec private CommandSpec spec;

  @Option(
      names = "--switch",
      required = true,
      paramLabel = "ID=ADDRESS",
      description = "A switch, and where it speaks OpenFlow: unix:PATH or tcp:HOST:PORT.")
  private Map<String, String> switches;

  @Option(
      names = "--controller",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where a controller listens for agents. Name them all.")
  private List<String> controllers = List.of();

  @Option(
      names = "--controller-of",
      paramLabel = "ID=HOST:PORT,...",
      description = "The only addresses that this switch's agent dials.")
  private Map<String, String> controllersOf = Map.of();

  @Option(
      names = "--hub",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where a hub of the hall listens. Name both, in place of the controllers.")
  private List<String> hubs = List.of();

  @Option(
      names = "--hub-of",
      paramLabel = "ID=HOST:PORT,...",
      description = "The addresses at which this switch's agent dials them, if they differ.")
  private Map<String, String> hubsOf = Map.of();

  @Option(
      names = "--hall",
      paramLabel = "HALL",
      description = "With --hub: the switches' hall. No hub of another is obeyed.")
  private String hall = "";

  // Off by default. It gains no speed, and lets a cluster that has shrunk to one voter be obeyed.
  // It
  // is off because the agent then also obeys a stolen controller, until it hears a true one. Turn
  // it
  // on before the cluster goes down to one voter. See journal/bugs/second-controller-vouches.md.
  @Option(
      names = "--lone-controller",
      description =
          "Obey a controller that no other vouches for. Only for a cluster with one voter, if it"
              + " once had more or you give several addresses.")
  private boolean loneController;

  @Option(
      names = "--certificates",
      required = true,
      paramLabel = "DIR",
      description = "Holds ca.pem and each agent's certificate, as hitless certs makes them.")
  private Path certificates;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description =
          "Keeps each switch's epoch and the revoked certificates, in a folder named after it.")
  private Path dataDir;

  @Option(
      names = "--ovs-run-dir",
      paramLabel = "ID=DIR",
      description = "Holds Open vSwitch's db.sock and pid file, if not beside the OpenFlow socket.")
  private Map<String, Path> ovsRunDirs = Map.of();

  @Option(
      names = "--reread-period-ms",
      defaultValue = "300000",
      paramLabel = "MS",
      description =
          "How often all tables are read, in case the flow monitor missed a write."
              + " Default: ${DEFAULT-VALUE}.")
  private long rereadPeriodMs;

  // Off by default. It gains each switch's links and drops in Prometheus, and costs nothing between
  // scrapes. It is off because it opens a port that needs no token on every switch. Turn it on with
  // an address of the management network. See journal/decisions/link-state.md.
  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serves /metrics there, over HTTP and with no token.")
  private @Nullable String metrics;

  // Off by default. It gains a timed record of what the agent did, and no speed; its cost was not
  // measured. It is off because the file is never trimmed. Turn it on to check the fence from
  // outside, or to see where a takeover's time goes, as journal/decisions/agent-upgrade-gap.md did.
  @Option(
      names = "--witness",
      paramLabel = "FILE",
      description = "Appends a line for each epoch, bundle and rejected write.")
  private @Nullable Path witnessFile;

  // Off by default. It lets one agent be stopped and started while the others in its process carry
  // on; there is no gain to measure. It is off because whoever can open the socket can stop agents.
  // Turn it on in a lab that runs many switches in one process. It has no entry of its own in the
  // journal; journal/decisions/lab.md has what a process for each switch costs.
  @Option(
      names = "--control-socket",
      paramLabel = "PATH",
      description = "Takes the commands status, stop ID... and start ID...")
  private @Nullable Path controlSocket;

  /** All agents have the same authorities, and so can share what they have checked. */
  private final AtomicReference<X509TrustManager> trust = new AtomicReference<>();

  /** Starts without loading the other commands. */
  public static void main(String[] args) {
    System.exit(new CommandLine(new AgentCommand()).execute(args));
  }

  @Override
  public Integer call() {
    List<AgentSettings> assignments = assignments();
    Optional<InetSocketAddress> metricsAddress = metricsAddress();
    ServerOutput.stopBlocking(
        lines -> LoggerFactory.getLogger(AgentCommand.class).warn(ServerOutput.DROPPED, lines));
    try (WriteLog writeLog =
            witnessFile == null ? WriteLog.silent() : WriteLog.appendingTo(witnessFile);
        var agentServer =
            new AgentServer(assignments, writeLog, Duration.ofMillis(rereadPeriodMs));
        var _ =
            metricsAddress
                .map(address -> new MetricsServer(address, agentServer::sample))
                .orElse(null);
        var control = new ControlSocket(agentServer)) {
      if (controlSocket != null) {
        control.listen(controlSocket);
      }
      agentServer.switches().forEach(agentServer::start);
      return agentServer.awaitFinished() ? 0 : 1;
    } catch (IOException | CompletionException e) {
      spec.commandLine().getErr().println("Can't start: " + e.getMessage());
      return 1;
    }
  }

  private Optional<InetSocketAddress> metricsAddress() {
    try {
      return Optional.ofNullable(metrics).map(HostAndPort::parse);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--metrics " + e.getMessage());
    }
  }

  private List<AgentSettings> assignments() {
    try {
      if (rereadPeriodMs < SHORTEST_REREAD_PERIOD_MS) {
        throw new IllegalArgumentException(
            "--reread-period-ms must be at least " + SHORTEST_REREAD_PERIOD_MS);
      }
      if (hubs.isEmpty() != hall.isEmpty() || (hubs.isEmpty() && !hubsOf.isEmpty())) {
        throw new IllegalArgumentException("--hub and --hall go together, and --hub-of needs both");
      }
      if (!hall.isEmpty() && !Identity.isName(hall)) {
        throw new IllegalArgumentException("--hall takes lower-case letters, digits and hyphens");
      }
      if (!hubs.isEmpty()
          && !(controllers.isEmpty() && controllersOf.isEmpty() && !loneController)) {
        throw new IllegalArgumentException(
            "an agent with --hub dials no controller. Give the options about controllers to the hubs");
      }
      requireKnown("--controller-of", controllersOf.keySet());
      requireKnown("--hub-of", hubsOf.keySet());
      requireKnown("--ovs-run-dir", ovsRunDirs.keySet());
      return switches.entrySet().parallelStream()
          .map(e -> assign(e.getKey(), e.getValue()))
          .toList();
    } catch (IllegalArgumentException | InvalidPolicyException | TrustException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage());
    }
  }

  private void requireKnown(String option, Set<String> ids) {
    for (String id : ids) {
      if (!switches.containsKey(id)) {
        throw new IllegalArgumentException(option + " names " + id + ", which no --switch does");
      }
    }
  }

  private AgentSettings assign(String name, String openflow) {
    var id = new SwitchId(name);
    String own = (hubs.isEmpty() ? controllersOf : hubsOf).get(name);
    List<String> named =
        own != null ? List.of(own.split(",")) : hubs.isEmpty() ? controllers : hubs;
    List<ControllerAddress> addresses = named.stream().map(ControllerAddress::parse).toList();
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(
          "switch " + id + " needs at least one --controller or --hub");
    }
    Credentials credentials = Credentials.load(certificates, Identity.agent(name));
    return new AgentSettings(
        new SwitchAddress(id, Endpoint.parse(openflow), Optional.ofNullable(ovsRunDirs.get(name))),
        hubs.isEmpty()
            ? new ControllerList(addresses, own != null, loneController)
            : ControllerList.ofHubs(addresses),
        hubs.isEmpty() ? credentials.forDialingControllers() : credentials.forDialingHubsOf(hall),
        trust.updateAndGet(
            first -> first != null ? first : credentials.trusting(Identity.Kind.CONTROLLER)),
        new FenceFile(dataDir.resolve(name)),
        new RevokedFolder(dataDir.resolve(name).resolve("revoked")));
  }
}
