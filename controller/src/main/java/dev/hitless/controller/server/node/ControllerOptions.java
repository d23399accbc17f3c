package dev.hitless.controller.server.node;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.raft.LogTuning;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.wire.ledger.Retention;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A controller's settings, from flags or the config file. */
final class ControllerOptions {
  @Option(names = "--name", required = true, description = "As in its certificate.")
  private String name;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "For its replica of the ledger, its audit trail and backups.")
  private Path dataDirectory;

  @Option(
      names = "--certificates",
      required = true,
      paramLabel = "DIR",
      description = "With ca.pem, NAME.pem, NAME.key and admin.sha256.")
  private Path certificates;

  @Option(
      names = "--member",
      required = true,
      paramLabel = "NAME=LEDGER,PEER[,AGENT]",
      description = "Each controller, this one too, and the HOST:PORTs that others dial.")
  private List<String> members;

  @Option(
      names = "--moved",
      paramLabel = "NAME",
      description = "Dial this member as --member says, although it was added at other addresses.")
  private List<String> moved = List.of();

  @Option(names = "--join", description = "It is no founder, and waits to be added.")
  private boolean joining;

  @Option(
      names = "--api-listen",
      paramLabel = "HOST:PORT",
      description = "For operators (default: ${DEFAULT-VALUE}).")
  private String api = "0.0.0.0:7100";

  @Option(
      names = "--agent-listen",
      paramLabel = "HOST:PORT",
      description = "For agents (default: ${DEFAULT-VALUE}).")
  private String agents = "0.0.0.0:7101";

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      description = "For other controllers (default: ${DEFAULT-VALUE}).")
  private String peers = "0.0.0.0:7102";

  @Option(
      names = "--ledger-listen",
      paramLabel = "HOST:PORT",
      description = "For the ledger's replication (default: ${DEFAULT-VALUE}).")
  private String ledger = "0.0.0.0:7103";

  /** Has no effect. Refusing it would stop the first controller of an upgrade. */
  @SuppressWarnings("unused")
  @Option(names = "--warm-up-ms", hidden = true)
  private int warmUpMs;

  @Option(
      names = "--election-timeout-ms",
      paramLabel = "MS",
      description = "The leader's silence that causes an election (default: ${DEFAULT-VALUE}).")
  private long electionTimeoutMs = LogTuning.DEFAULT.electionTimeout().toMillis();

  @Option(
      names = "--silence-ms",
      paramLabel = "MS",
      description = "A controller's silence that moves its shards (default: ${DEFAULT-VALUE}).")
  private long silenceMs = CoreSettings.DEFAULT.silenceMs();

  @Option(
      names = "--grace-ms",
      paramLabel = "MS",
      description =
          "The least time that old rules stay for packets in flight. They stay for 12 s unless their links are seen to have drained (default: ${DEFAULT-VALUE}).")
  private long graceMs = CoreSettings.DEFAULT.graceMs();

  @Option(
      names = "--repair-rate",
      paramLabel = "N",
      description = "Entries a second, cluster-wide, for repairs (default: ${DEFAULT-VALUE}).")
  private int repairRate = CoreSettings.DEFAULT.repairEntriesPerSecond();

  @Option(
      names = "--refill-rate",
      paramLabel = "N",
      description = "The same for switches that came back blank (default: ${DEFAULT-VALUE}).")
  private int refillRate = CoreSettings.DEFAULT.refillEntriesPerSecond();

  @Option(
      names = "--keep-history-ms",
      paramLabel = "MS",
      description = "How long request ids and history are kept (default: ${DEFAULT-VALUE}).")
  private long keepMs = CoreSettings.DEFAULT.retention().getMs();

  @Option(
      names = "--keep-versions",
      paramLabel = "N",
      description = "A tenant's versions that are kept however old (default: ${DEFAULT-VALUE}).")
  private int keepVersions = CoreSettings.DEFAULT.retention().getVersions();

  @Option(
      names = "--keep-history-bytes",
      paramLabel = "N",
      description = "The most history that is kept of one tenant (default: ${DEFAULT-VALUE}).")
  private long keepBytes = CoreSettings.DEFAULT.retention().getHistoryBytes();

  @Option(
      names = "--max-commit-id-bytes",
      paramLabel = "N",
      description = "Room for the request ids of a tenant's commits (default: ${DEFAULT-VALUE}).")
  private long maxCommitIdBytes = CoreSettings.DEFAULT.retention().getCommitIdBytes();

  @Option(
      names = "--max-refusal-bytes",
      paramLabel = "N",
      description = "Room for a tenant's recorded refusals (default: ${DEFAULT-VALUE}).")
  private long maxRefusalBytes = CoreSettings.DEFAULT.retention().getRefusalBytes();

  @Option(
      names = "--max-token-tenants",
      paramLabel = "N",
      description = "The tenants that an operator's token may create (default: ${DEFAULT-VALUE}).")
  private int maxTokenTenants = CoreSettings.DEFAULT.retention().getTokenTenants();

  @Option(
      names = "--max-token-bytes",
      paramLabel = "N",
      description = "Room on disk for an operator's token's tenants (default: ${DEFAULT-VALUE}).")
  private long maxTokenBytes = CoreSettings.DEFAULT.retention().getTokenBytes();

  @Option(
      names = "--max-token-table-percent",
      paramLabel = "N",
      description = "Their share of each switch's tables (default: ${DEFAULT-VALUE}).")
  private int maxTokenTablePercent = CoreSettings.DEFAULT.retention().getTokenTablePercent();

  /** Throws IllegalArgumentException, naming the setting, if one makes no sense. */
  ControllerSettings settings() {
    requireAtLeast("election-timeout-ms", electionTimeoutMs, 50);
    requireAtLeast("silence-ms", silenceMs, 100);
    requireAtLeast("grace-ms", graceMs, 0);
    requireAtLeast("repair-rate", repairRate, 1);
    requireAtLeast("refill-rate", refillRate, 1);
    requireAtLeast("keep-history-ms", keepMs, 60_000);
    requireAtLeast("keep-versions", keepVersions, 1);
    requireAtLeast("keep-history-bytes", keepBytes, 1);
    requireAtLeast("max-commit-id-bytes", maxCommitIdBytes, 1);
    requireAtLeast("max-refusal-bytes", maxRefusalBytes, 1);
    requireAtLeast("max-token-tenants", maxTokenTenants, 0);
    requireAtLeast("max-token-bytes", maxTokenBytes, 1);
    requireAtLeast("max-token-table-percent", maxTokenTablePercent, 1);
    if (Stream.of(api, agents, peers, ledger).distinct().count() < 4) {
      throw new IllegalArgumentException("the four addresses to listen on must differ");
    }
    CoreSettings usual = CoreSettings.DEFAULT;
    return new ControllerSettings(
        new ControllerId(name),
        dataDirectory,
        certificates,
        new ControllerSettings.Listening(
            resolve(api), resolve(agents), resolve(peers), resolve(ledger)),
        members(),
        joining,
        Duration.ofMillis(electionTimeoutMs),
        new CoreSettings(
            usual.shardCount(),
            silenceMs,
            graceMs,
            repairRate,
            refillRate,
            usual.queuedCalls(),
            usual.fewEdges(),
            usual.window(),
            Retention.newBuilder()
                .setMs(keepMs)
                .setVersions(keepVersions)
                .setHistoryBytes(keepBytes)
                .setCommitIdBytes(maxCommitIdBytes)
                .setRefusalBytes(maxRefusalBytes)
                .setTokenTenants(maxTokenTenants)
                .setTokenBytes(maxTokenBytes)
                .setTokenTablePercent(maxTokenTablePercent)
                .build(),
            usual.restoreMargin(),
            usual.inlineSteps()));
  }

  private List<ControllerAddresses> members() {
    List<ControllerAddresses> all = members.stream().map(ControllerAddresses::parse).toList();
    for (String name : moved) {
      if (all.stream().noneMatch(each -> each.name().equals(name))) {
        throw new IllegalArgumentException(
            "--moved %.80s needs a --member with its new addresses".formatted(name));
      }
    }
    return all.stream()
        .map(each -> moved.contains(each.name()) ? each.withAddedAt(Member.AFTER_ALL) : each)
        .toList();
  }

  private static void requireAtLeast(String setting, long value, long least) {
    if (value < least) {
      throw new IllegalArgumentException(setting + " must be at least " + least);
    }
  }

  private static InetSocketAddress resolve(String text) {
    InetSocketAddress parts = HostAndPort.parse(text);
    var address = new InetSocketAddress(parts.getHostString(), parts.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("the host of " + text + " is not known");
    }
    return address;
  }
}
