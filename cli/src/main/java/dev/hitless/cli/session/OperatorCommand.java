package dev.hitless.cli.session;

import static picocli.CommandLine.ScopeType.INHERIT;

import com.google.protobuf.MessageOrBuilder;
import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command, or a group of them, that talks to a cluster. It connects when it first needs to. */
@Command(
    abbreviateSynopsis = true,
    sortOptions = false,
    usageHelpWidth = 100,
    footerHeading = "%nExamples:%n")
public abstract class OperatorCommand {
  private enum Format {
    TABLE,
    JSON
  }

  private static final Duration CONTACT_PATIENCE = Duration.ofSeconds(10);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = {"-o", "--output"},
      scope = INHERIT,
      order = ClusterOptions.LAST_IN_HELP,
      paramLabel = "FORMAT",
      description = "table (the default) or json.")
  private Format format = Format.TABLE;

  @Option(
      names = {"-h", "--help"},
      scope = INHERIT,
      order = ClusterOptions.LAST_IN_HELP,
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private @Nullable ClusterSession session;
  private boolean answered;

  public final ClusterSession session() {
    return session(CONTACT_PATIENCE);
  }

  /** Waits that long for a first controller, or the usual time if that is longer. */
  protected final ClusterSession session(Duration patience) {
    if (session == null) {
      try {
        session =
            ClusterSession.open(
                cluster.settings(System.getenv()),
                patience.compareTo(CONTACT_PATIENCE) > 0 ? patience : CONTACT_PATIENCE);
      } catch (IllegalArgumentException badSetting) {
        throw CommandFailure.notSent(String.valueOf(badSetting.getMessage()));
      }
    }
    return session;
  }

  protected final Optional<Path> labFile() {
    return cluster.labFile(System.getenv());
  }

  public final boolean wantsJson() {
    return format == Format.JSON;
  }

  /** Prints the answer itself for scripts, or the text for people. */
  public final void print(MessageOrBuilder answer, Supplier<?> text) {
    out()
        .println(
            wantsJson()
                ? Json.pretty(answer)
                : Phrases.escaped(text.get().toString().stripTrailing()));
  }

  public final PrintWriter out() {
    answered = true;
    return spec.commandLine().getOut();
  }

  /** Whether a write has failed, as to a closed pipe. */
  protected final boolean hasLostOutput() {
    return spec.commandLine().getOut().checkError();
  }

  /** Whether it has begun its output. */
  final boolean hasAnswered() {
    return answered;
  }

  /** Does the work, and prints the advice if the process is ended meanwhile. */
  public final <T> T advisingIfInterrupted(String advice, Supplier<T> work) {
    var onInterrupt = new Thread(() -> err().println("\n" + advice));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    T result = work.get();
    Runtime.getRuntime().removeShutdownHook(onInterrupt);
    return result;
  }

  /** For progress and advice, which scripts don't parse. */
  public final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  public final void disconnect() {
    if (session != null) {
      session.close();
    }
  }
}
