package dev.hitless.cli.change;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.TenantPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The file that plan and apply take. */
public final class ChangeFile {
  private static final Pattern ESCAPED_LINE_BREAK = Pattern.compile("\\\\u00(0d|85)");
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");
  private static final Pattern ENDPOINTS_KEY = Pattern.compile("endpoints\\s*:");

  @Option(
      names = {"-f", "--file"},
      required = true,
      paramLabel = "FILE",
      description = "A network in YAML, or a change or saved plan in JSON; - for standard input.")
  private Path file;

  @Option(
      names = "--overwrite",
      description =
          "Make a network the whole policy, though that lifts blocks or undoes other changes.")
  private boolean overwrite;

  /** A network can be written in braces too, but no change has endpoints. */
  private static boolean isChange(String text) {
    return text.stripLeading().startsWith("{")
        && !ENDPOINTS_KEY
            .matcher(
                QUOTED
                    .matcher(text)
                    .replaceAll(found -> found.group().equals("\"endpoints\"") ? "endpoints" : ""))
            .find();
  }

  /** Whether applying this text could do more than compile a network for that tenant. */
  public static boolean reachesBeyond(String tenant, String text) {
    try {
      return isChange(text) || !NetworkReader.tenantOf(tenant, text).value().equals(tenant);
    } catch (NetworkException _) {
      return false;
    }
  }

  /** What the command sent when it made a version, if it has run before. */
  interface Repeat {
    Optional<CommitRequest.Builder> of(String tenant, String text);
  }

  /** Mistakes that show without the fabric are reported without a cluster. */
  CommitRequest.Builder read(OperatorCommand command, Repeat repeat) {
    String text = TextFiles.read(file);
    boolean isMeantAsChange = file.toString().endsWith(".json") && !text.contains("endpoints");
    if (isMeantAsChange || (!file.toString().matches(".*\\.ya?ml") && isChange(text))) {
      CommitRequest.Builder change = TextFiles.parseJson(file, text, CommitRequest.newBuilder());
      if (change.getTenant().isEmpty()) {
        throw CommandFailure.notSent(file + " names no tenant. Add \"tenant\": \"NAME\"");
      }
      return change;
    }
    if (ESCAPED_LINE_BREAK.matcher(text).find()) {
      throw CommandFailure.notSent(
          file
              + " has an odd line break that was printed as an escape, which can hide a rule in a comment. Put a line break in the place of each \\u000d and \\u0085");
    }
    Network network = NetworkReader.read(file.toString(), text);
    if (command.session().has(Feature.COMPILED_NETWORKS)) {
      return CommitRequest.newBuilder()
          .setTenant(network.tenant().value())
          .setNetwork(text)
          .setNetworkName(file.toString())
          .setOverwrite(overwrite);
    }
    return repeat
        .of(network.tenant().value(), text)
        .orElseGet(() -> compile(command, text, network.belowLevel6()));
  }

  /** Until the level is raised, a controller may be of the release that can't. */
  private CommitRequest.Builder compile(OperatorCommand command, String text, Network network) {
    Fabric fabric = command.session().fabric();
    TenantState tenant = stateOf(command.session(), network.tenant().value());
    FileCommit commit;
    try {
      commit =
          overwrite
              ? FileCommit.overwriting(text, network, fabric, tenant)
              : FileCommit.of(text, network, fabric, tenant);
    } catch (OverwriteException e) {
      throw new CommandFailure(
          Exit.REFUSED,
          "refused: " + e.getMessage() + "\nTo apply the file all the same, add --overwrite");
    }
    warn(command, commit.warnings());
    return CommitRequest.newBuilder()
        .setTenant(network.tenant().value())
        .setPut(PolicyWriter.difference(commit.policy()).getPut())
        .setReplace(true)
        .setBaseVersion(commit.base().value())
        .setSource(commit.source());
  }

  private static TenantState stateOf(ClusterSession session, String tenant) {
    return ClusterSession.ifFound(() -> session.policy(tenant, null, true))
        .map(
            latest -> {
              StoredFile file = VersionHistory.fileOf(session, latest);
              Policy policy = policyOf(latest);
              Policy compiled =
                  file.version() == latest.getVersion()
                      ? policy
                      : policyOf(session.policy(tenant, file.version(), true));
              return new TenantState(policy, file.text(), compiled, latest.hasConfirmBy());
            })
        .orElse(TenantState.NEW);
  }

  static Policy policyOf(TenantPolicy stored) {
    return PolicyReader.whole(ClusterSession.itemsOf(stored))
        .renewedAs(new Version(stored.getVersion()));
  }

  static void warn(OperatorCommand command, List<String> warnings) {
    warnings.forEach(each -> command.err().println(Phrases.escaped("warning: " + each)));
  }
}
