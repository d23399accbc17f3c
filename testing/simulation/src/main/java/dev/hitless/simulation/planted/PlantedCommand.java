package dev.hitless.simulation.planted;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** Runs the simulation on each planted bug, several at once. */
@Command(
    name = "planted",
    mixinStandardHelpOptions = true,
    description =
        "Plants each bug of testing/simulation/planted. Exits 0 only if every one is caught.")
public final class PlantedCommand implements Callable<Integer> {
  /** Most bugs are caught by one of the first seeds, so more threads would run seeds in vain. */
  private static final int THREADS_PER_BUG = 2;

  private record Trial(boolean caught, String line) {}

  @Spec private CommandSpec spec;

  @ParentCommand private Object simulate;

  @Option(names = "--sources", paramLabel = "DIR", description = "The root of the repository.")
  private Path root = Path.of(".");

  @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--measure",
      paramLabel = "SEEDS",
      description = "Run this many seeds on each bug, and say how many of them catch it.")
  private int measure;

  @Parameters(
      paramLabel = "NAME",
      description = "Only the bugs whose names contain this.",
      arity = "0..1")
  private String filter = "";

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PrintWriter out = spec.commandLine().getOut();
    List<Path> files = new ArrayList<>(patchFiles());
    // The rarest first, or the last of them would run while every other thread is idle.
    files.sort(Comparator.comparingInt(PlantedCommand::seedsAllowedBy).reversed());
    int atOnce = Math.clamp(threads / THREADS_PER_BUG, 1, files.size());
    int missed = 0;
    try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
      List<Future<Trial>> trials =
          files.stream().map(file -> pool.submit(() -> tryOut(file, threads / atOnce))).toList();
      for (Future<Trial> trial : trials) {
        missed += trial.get().caught() ? 0 : 1;
        out.println(trial.get().line());
        out.flush();
      }
    }
    out.println(missed == 0 ? "Every planted bug was caught." : missed + " not caught.");
    out.flush();
    return missed == 0 ? 0 : 1;
  }

  private static int seedsAllowedBy(Path file) {
    try {
      return Patch.read(file).seeds();
    } catch (IOException | IllegalArgumentException reportedByItsTrial) {
      return 0;
    }
  }

  private List<Path> patchFiles() throws IOException {
    Path folder = root.resolve("testing/simulation/planted");
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      List<Path> chosen =
          files.filter(file -> file.getFileName().toString().contains(filter)).sorted().toList();
      if (chosen.isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), folder + " has no such bug. Name the repository with --sources");
      }
      return chosen;
    }
  }

  private Trial tryOut(Path file, int ownThreads) throws IOException, ReflectiveOperationException {
    try {
      return simulate(Patch.read(file), ownThreads);
    } catch (IllegalArgumentException unusable) {
      return new Trial(false, file.getFileName() + " CAN'T BE PLANTED: " + unusable.getMessage());
    }
  }

  private Trial simulate(Patch patch, int ownThreads)
      throws IOException, ReflectiveOperationException {
    Class<?> patched =
        new PatchedCode(patch.applyIn(root)).loadClass(simulate.getClass().getName());
    var arguments = new ArrayList<String>();
    arguments.add("--threads=" + ownThreads);
    arguments.add("--seeds=" + (measure > 0 ? measure : patch.seeds()));
    arguments.add("--most-failures=" + Math.max(1, measure));
    patch.finale().ifPresent(kind -> arguments.add("--finale=" + kind));
    var report = new StringWriter();
    new CommandLine(patched.getConstructor().newInstance())
        .setOut(new PrintWriter(report))
        .execute(arguments.toArray(String[]::new));
    List<String> catches =
        report.toString().lines().filter(line -> line.matches("Seed \\d+ broke .*")).toList();
    Optional<String> first = catches.stream().findFirst().map(line -> line.split(":", 2)[0]);
    String measured = measure > 0 ? "; of %d seeds, %s".formatted(measure, byCheck(catches)) : "";
    return new Trial(
        first.isPresent(),
        "%-44s %s%s".formatted(patch.name(), first.orElse("NOT CAUGHT"), measured));
  }

  private static Map<String, Long> byCheck(List<String> catches) {
    return catches.stream()
        .collect(groupingBy(line -> line.split("[ :]", 5)[3], TreeMap::new, counting()));
  }
}
