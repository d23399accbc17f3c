package dev.hitless.simulation.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** Runs the simulation on each planted bug, a thread for each. Spare threads join in. */
@Command(
    name = "planted",
    mixinStandardHelpOptions = true,
    description =
        "Plants each bug of testing/simulation/planted. Exits 0 only if every one is caught.")
public final class PlantedCommand implements Callable<Integer> {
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

  @Parameters(paramLabel = "NAME", description = "Only the bugs whose names contain one of these.")
  private List<String> filters = List.of("");

  private final Queue<Path> unplanted = new ConcurrentLinkedQueue<>();
  private final Map<Hunt, String> namesByOpenHunt = new ConcurrentHashMap<>();
  private final AtomicInteger caught = new AtomicInteger();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Path> files = patchFiles();
    // The rarest first, so that the last to end is a short one.
    files.stream()
        .sorted(Comparator.comparingInt(PlantedCommand::seedsAllowedBy).reversed())
        .forEach(unplanted::add);
    var planting = new CountDownLatch(files.size());
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Callable<Boolean> worker = () -> work(planting);
      for (Future<Boolean> each : pool.invokeAll(Collections.nCopies(threads, worker))) {
        each.get();
      }
    }
    int missed = files.size() - caught.get();
    say(missed == 0 ? "Every planted bug was caught." : missed + " not caught.");
    return missed == 0 ? 0 : 1;
  }

  /** Most bugs are caught by one of the first seeds, so a hunt gets help only when none waits. */
  private boolean work(CountDownLatch planting)
      throws IOException, ReflectiveOperationException, InterruptedException {
    for (Path file; (file = unplanted.poll()) != null; ) {
      Optional<Hunt> own;
      try {
        own = plant(file);
      } finally {
        planting.countDown();
      }
      own.ifPresent(this::pursue);
    }
    planting.await();
    for (Optional<Hunt> open; (open = leastHelped()).isPresent(); ) {
      pursue(open.get());
    }
    return true;
  }

  private Optional<Hunt> leastHelped() {
    return namesByOpenHunt.keySet().stream()
        .filter(Hunt::needsSeeds)
        .min(Comparator.comparingInt(Hunt::threads));
  }

  private void pursue(Hunt hunt) {
    hunt.join();
    if (hunt.isOver() && namesByOpenHunt.remove(hunt) instanceof String name) {
      caught.addAndGet(hunt.isCaught() ? 1 : 0);
      say("%-44s %s".formatted(name, hunt.verdict()));
    }
  }

  private synchronized void say(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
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
          files
              .filter(file -> filters.stream().anyMatch(file.getFileName().toString()::contains))
              .sorted()
              .toList();
      if (chosen.isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), folder + " has no such bug. Name the repository with --sources");
      }
      return chosen;
    }
  }

  private Optional<Hunt> plant(Path file) throws IOException, ReflectiveOperationException {
    try {
      Patch patch = Patch.read(file);
      var hunt =
          new Hunt(simulationWith(patch), measure > 0 ? measure : patch.seeds(), measure > 0);
      namesByOpenHunt.put(hunt, patch.name());
      return Optional.of(hunt);
    } catch (IllegalArgumentException | ParameterException unusable) {
      say(file.getFileName() + " CAN'T BE PLANTED: " + unusable.getMessage());
      return Optional.empty();
    }
  }

  /** The patched copy of the parent command shares only the JDK's types with this one. */
  @SuppressWarnings("unchecked")
  private LongFunction<Optional<String>> simulationWith(Patch patch)
      throws IOException, ReflectiveOperationException {
    Class<?> patched =
        new PatchedCode(patch.applyIn(root)).loadClass(simulate.getClass().getName());
    return (LongFunction<Optional<String>>)
        CommandLine.populateCommand(
            patched.getConstructor().newInstance(), patch.options().toArray(String[]::new));
  }
}
