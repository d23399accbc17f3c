package dev.hitless.lab.generate;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code hitless lab generate}. */
@Command(
    name = "generate",
    description = "Write a workload: a fabric, tenants, commits, probes and faults.",
    footer = "%nExample:%n  hitless lab generate release --scale 0.02 --seed 1 --out /tmp/release",
    mixinStandardHelpOptions = true)
public final class GenerateCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "NAME",
      description =
          "steady, release, cloud, cloud-json, peak, gray, sites, groups, boots, peers, paths, burst, pressure, chaos, fairness, flood, soak or ramp.")
  private String name;

  @Option(
      names = "--scale",
      defaultValue = "0.02",
      description = "1 is 2,400 switches. Default: ${DEFAULT-VALUE}.")
  private double scale;

  @Option(
      names = "--tenant-share",
      defaultValue = "1",
      description = "Only this share of the usual tenants, in smaller tables. Default: 1.")
  private double tenantShare;

  @Option(names = "--seed", defaultValue = "1", description = "Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The folder to write.")
  private Path out;

  @Option(names = "--seconds", description = "Run for this long instead of the usual.")
  private @Nullable Double seconds;

  @Option(names = "--rate", description = "Commits per second, instead of the usual.")
  private @Nullable Double rate;

  @Option(
      names = "--classes",
      split = ",",
      paramLabel = "CLASS",
      description = "Only these of small, path, pinpoint and wide.")
  private @Nullable List<String> classes;

  @Override
  public void run() {
    Recipe recipe =
        Recipe.of(named(Scenario.values(), name), scale, seed).withTenantShare(tenantShare);
    if (seconds != null) {
      recipe = recipe.lasting(seconds);
    }
    if (rate != null) {
      recipe = recipe.atRate(rate);
    }
    if (classes != null) {
      Set<CommitClass> chosen =
          classes.stream()
              .map(each -> named(CommitClass.values(), each))
              .collect(Collectors.toSet());
      recipe = recipe.only(chosen);
    }
    spec.commandLine().getOut().println(out + ": " + Generator.write(recipe, out));
  }

  private <T extends Enum<T>> T named(T[] choices, String given) {
    for (T choice : choices) {
      if (choice.name().replace('_', '-').equalsIgnoreCase(given)) {
        return choice;
      }
    }
    String known = List.of(choices).toString().toLowerCase(Locale.ROOT).replace('_', '-');
    throw new CommandLine.ParameterException(spec.commandLine(), given + " is not one of " + known);
  }
}
