package dev.hitless.cli.change;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.TenantPolicy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The files that plan and apply take. */
public final class ChangeFile {
  private static final int MISTAKES_SHOWN = 20;
  private static final Pattern ESCAPED_LINE_BREAK = Pattern.compile("\\\\u00(0d|85)");
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"?");
  private static final Pattern ENDPOINTS_KEY = Pattern.compile("endpoints\\s*:");

  @Option(
      names = {"-f", "--file"},
      required = true,
      paramLabel = "PATH",
      description =
          "Networks in YAML, a change or saved plan in JSON, or a folder of those; - for standard input. It can be repeated.")
  private List<Path> paths;

  @Option(
      names = "--overwrite",
      description =
          "Make a network the whole policy, though that lifts blocks or undoes other changes.")
  private boolean overwrite;

  /** Only a whole file can be one. */
  private static boolean isChange(Document document) {
    String name = document.file().toString().toLowerCase(Locale.ROOT);
    boolean isMeantAsChange = name.endsWith(".json") && !document.text().contains("endpoints");
    return document.linesBefore() == 0
        && (isMeantAsChange || (!name.matches(".*\\.ya?ml") && isChange(document.text())));
  }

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
    return isChange(text)
        || new Document(Path.of("-"), 0, text)
            .split().stream().anyMatch(each -> isForAnother(tenant, each.text()));
  }

  private static boolean isForAnother(String tenant, String text) {
    try {
      return !NetworkReader.tenantOf(tenant, text).value().equals(tenant);
    } catch (NetworkException _) {
      return false;
    }
  }

  /** What one document asks of its tenant. */
  record Item(Document document, String tenant, Supplier<CommitRequest.Builder> request) {}

  /** A folder counts as several even if it holds one, so that a script gets one form of answer. */
  boolean isSingle(List<Item> items) {
    return items.size() == 1 && !Files.isDirectory(paths.getFirst());
  }

  /** Mistakes that show without the fabric are reported without a cluster, and together. */
  List<Item> read(OperatorCommand command) {
    var items = new LinkedHashMap<String, Item>();
    var mistakes = new ArrayList<String>();
    for (Document each : documents()) {
      try {
        Item item = isChange(each) ? change(each) : network(each, command);
        Item first = items.putIfAbsent(item.tenant(), item);
        if (first != null) {
          throw CommandFailure.notSent(
              "%s and %s are both for tenant %s. Keep one"
                  .formatted(first.document(), each, item.tenant()));
        }
      } catch (CommandFailure mistake) {
        mistakes.add(String.valueOf(mistake.getMessage()));
      } catch (NetworkException mistake) {
        mistakes.add(each.locate("error: " + mistake.getMessage()));
      }
    }
    if (!mistakes.isEmpty()) {
      throw new CommandFailure(Exit.NOT_SENT, firstOf(mistakes));
    }
    return List.copyOf(items.values());
  }

  private static String firstOf(List<String> mistakes) {
    return mistakes.size() <= MISTAKES_SHOWN
        ? String.join("\n", mistakes)
        : "%s\nand %d more"
            .formatted(
                firstOf(mistakes.subList(0, MISTAKES_SHOWN)), mistakes.size() - MISTAKES_SHOWN);
  }

  private List<Document> documents() {
    return paths.stream()
        .flatMap(path -> Document.filesAt(path).stream())
        .map(file -> new Document(file, 0, TextFiles.read(file)))
        .flatMap(whole -> isChange(whole) ? Stream.of(whole) : whole.split().stream())
        .toList();
  }

  private static Item change(Document document) {
    CommitRequest.Builder change =
        TextFiles.parseJson(document.file(), document.text(), CommitRequest.newBuilder());
    if (change.getTenant().isEmpty()) {
      throw CommandFailure.notSent(document + " names no tenant. Add \"tenant\": \"NAME\"");
    }
    return new Item(document, change.getTenant(), change::clone);
  }

  private Item network(Document document, OperatorCommand command) {
    String text = document.text();
    if (ESCAPED_LINE_BREAK.matcher(text).find()) {
      throw CommandFailure.notSent(
          document
              + " has an odd line break that was printed as an escape, which can hide a rule in a comment. Put a line break in the place of each \\u000d and \\u0085");
    }
    String tenant = checked(document.file().toString(), text, command).tenant().value();
    CommitRequest asText =
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setNetwork(text)
            .setNetworkName(document.file().toString())
            .setOverwrite(overwrite)
            .build();
    return new Item(document, tenant, asText::toBuilder);
  }

  /**
   * A name that the file lacks may be one that an edit has brought, which only the cluster knows.
   */
  private Network checked(String name, String text, OperatorCommand command) {
    try {
      return NetworkReader.read(name, text);
    } catch (NetworkException mistake) {
      if (overwrite || !mistake.isAboutAnUnknownName()) {
        throw mistake;
      }
      String present;
      try {
        ClusterSession session = command.session();
        String tenant = NetworkReader.tenantOf(name, text).value();
        present = VersionHistory.fileOf(session, Submission.glanceAt(session, tenant)).text();
      } catch (CommandFailure | CompletionException _) {
        throw mistake;
      }
      return KeptEdits.inFile(name, text, present).read(name, text, NetworkReader::read);
    }
  }

  static Policy policyOf(TenantPolicy stored) {
    return PolicyReader.whole(ClusterSession.itemsOf(stored))
        .renewedAs(new Version(stored.getVersion()));
  }

  static void warn(OperatorCommand command, List<String> warnings) {
    warnings.forEach(each -> command.err().println(Phrases.escaped("warning: " + each)));
  }
}
