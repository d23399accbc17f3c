package dev.hitless.simulation.run;

import dev.hitless.simulation.engine.Timeline;
import dev.hitless.simulation.planted.PlantedCommand;
import dev.hitless.simulation.run.Simulation.Outcome;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The deterministic simulation, from the command line. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    subcommands = PlantedCommand.class,
    description = "Run the real cores under simulated faults. Exits 0 only if every check held.")
public final class SimulateCommand implements Callable<Integer>, LongFunction<Optional<String>> {
  private static final int LARGE_RUN = 1_000;

  private static final int LINES_BEFORE_FAILURE = 60;

  @Spec private CommandSpec spec;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run.")
  private long seeds = LARGE_RUN;

  @Option(
      names = "--first-seed",
      paramLabel = "S",
      description = "The same seed gives the same run.")
  private long firstSeed = 1;

  @Option(
      names = "--all-paths-from",
      paramLabel = "N",
      description = "From this many seeds on, a rare path that none reached fails the run.")
  private long allPathsFrom = LARGE_RUN;

  @Option(
      names = "--finale",
      paramLabel = "KIND",
      showDefaultValue = Visibility.NEVER,
      description = "End every storm with this trial: ${COMPLETION-CANDIDATES}.")
  private Optional<Finale.Kind> finale = Optional.empty();

  @Option(
      names = "--trial",
      paramLabel = "KIND",
      showDefaultValue = Visibility.NEVER,
      description = "Run only this part of each seed: ${COMPLETION-CANDIDATES}.")
  private Optional<Trial> trial = Optional.empty();

  @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--most-failures",
      paramLabel = "N",
      description = "Stop once so many have failed.")
  private int mostFailures = 1;

  @Option(
      names = "--timeline",
      description = "Print every step of the first seed, and run no other.")
  private boolean timeline;

  @Option(names = "--counters", description = "Print how often each rare path was reached.")
  private boolean counters;

  /**
   * Lets the simulation run without the rest of the command line, as a test of determinism does.
   */
  public static void main(String[] args) {
    System.exit(new CommandLine(new SimulateCommand()).execute(args));
  }

  @Override
  public Integer call() {
    if (seeds < 1 || threads < 1 || mostFailures < 1) {
      throw new ParameterException(
          spec.commandLine(), "--seeds, --threads and --most-failures must be at least 1");
    }
    PrintWriter out = spec.commandLine().getOut();
    boolean passed = timeline ? tell(out, firstSeed, Integer.MAX_VALUE) : runAll(out);
    out.flush();
    return passed ? 0 : 1;
  }

  /** Runs one seed, and says which check it broke in which trial. Planted bugs are tried by it. */
  @Override
  public Optional<String> apply(long seed) {
    return Simulation.run(seed, selection(), Timeline.discarded()).failure().map(Object::toString);
  }

  private Selection selection() {
    return new Selection(trial, finale);
  }

  private boolean runAll(PrintWriter out) {
    Instant start = Instant.now();
    Campaign campaign = Campaign.run(firstSeed, seeds, selection(), threads, mostFailures);
    List<Outcome> failures = campaign.failures();
    if (counters) {
      campaign.coverage().counts().forEach((path, count) -> out.printf("%,14d  %s%n", count, path));
    }
    if (!failures.isEmpty()) {
      tell(out, failures.getFirst().seed(), LINES_BEFORE_FAILURE);
      failures.stream()
          .skip(1)
          .forEach(each -> out.println(verdict(each).lines().findFirst().orElseThrow()));
      out.printf(
          "%d of %d seeds failed. For a whole timeline: hitless simulate --timeline --first-seed %d%s%n",
          failures.size(), campaign.seedsRun(), failures.getFirst().seed(), selection().options());
      return false;
    }
    out.printf(
        "Seeds %d to %d passed every check, in %d s.%n",
        firstSeed, firstSeed + seeds - 1, Duration.between(start, Instant.now()).toSeconds());
    List<String> missed =
        seeds < allPathsFrom || !selection().isEverything()
            ? List.of()
            : campaign.coverage().neverReached();
    missed.forEach(path -> out.println("But no seed reached " + path + ", so it was not tested."));
    return missed.isEmpty();
  }

  private boolean tell(PrintWriter out, long seed, int lastLines) {
    Timeline story = Timeline.kept();
    Outcome outcome = Simulation.run(seed, selection(), story);
    List<String> lines = story.lines();
    lines.subList(Math.max(0, lines.size() - lastLines), lines.size()).forEach(out::println);
    out.println(verdict(outcome));
    return outcome.failure().isEmpty();
  }

  private static String verdict(Outcome outcome) {
    return outcome
        .failure()
        .map(
            each ->
                "Seed %d broke %s: %s"
                    .formatted(outcome.seed(), each, each.violation().getMessage()))
        .orElse("Seed " + outcome.seed() + " passed every check.");
  }
}
