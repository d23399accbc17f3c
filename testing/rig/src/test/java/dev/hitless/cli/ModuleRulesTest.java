package dev.hitless.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependencies that ARCHITECTURE.md allows, and no others. */
class ModuleRulesTest {
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.hitless");

  private static final Map<String, List<String>> MAY_USE =
      Map.ofEntries(
          Map.entry("knownbug", List.of()),
          Map.entry("policy", List.of()),
          Map.entry("network", List.of("policy")),
          Map.entry("trust", List.of()),
          Map.entry("protocol", List.of("policy")),
          Map.entry("openflow", List.of()),
          Map.entry("ledger", List.of("policy", "trust", "protocol")),
          Map.entry("controller", List.of("policy", "network", "trust", "protocol", "ledger")),
          Map.entry("agent", List.of("policy", "trust", "protocol", "openflow")),
          Map.entry("hub", List.of("trust", "protocol", "agent")),
          Map.entry("softswitch", List.of("openflow")),
          Map.entry("client", List.of("protocol")),
          Map.entry("checker", List.of()),
          Map.entry("testdisk", List.of()),
          Map.entry(
              "lab",
              List.of(
                  "policy",
                  "network",
                  "trust",
                  "protocol",
                  "openflow",
                  "client",
                  "checker",
                  "testdisk")),
          Map.entry(
              "simulation",
              List.of(
                  "policy",
                  "network",
                  "protocol",
                  "openflow",
                  "ledger",
                  "controller",
                  "agent",
                  "hub",
                  "softswitch")));

  private static final String[] CORES =
      packages(
          Stream.of(
              "policy",
              "ledger.state",
              "ledger.gate",
              "controller.core",
              "agent.core",
              "hub.core",
              "softswitch.table",
              "softswitch.pipeline"));

  private static String[] packages(Stream<String> names) {
    return names.map(name -> "dev.hitless." + name + "..").toArray(String[]::new);
  }

  @Test
  void eachModuleUsesOnlyWhatItMay() {
    MAY_USE.forEach(
        (module, allowed) -> {
          Stream<String> others =
              Stream.concat(MAY_USE.keySet().stream(), Stream.of("cli", "rig"))
                  .filter(other -> !other.equals(module) && !allowed.contains(other));
          noClasses()
              .that()
              .resideInAnyPackage(packages(Stream.of(module)))
              .should()
              .dependOnClassesThat()
              .resideInAnyPackage(packages(others))
              .check(CODE);
        });
  }

  @Test
  void coresHaveNoThreadsClocksSocketsFilesOrRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(CORES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.file..",
            "java.nio.channels..",
            "java.util.concurrent..",
            "java.util.random..",
            "io.grpc..",
            "io.netty.channel..",
            "org.apache.ratis..",
            "org.rocksdb..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Random.class, java.time.Clock.class, java.time.Instant.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CODE);
  }

  /** The release archive lacks it. */
  @Test
  void theCommandDoesNotUseTheTestRig() {
    noClasses()
        .that()
        .resideInAPackage("dev.hitless.cli..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            packages(Stream.of("rig", "lab", "simulation", "softswitch", "checker", "testdisk")))
        .check(CODE);
  }

  /** That copy gets Netty's security fixes only when Ratis makes a release. */
  @Test
  void nothingGoesThroughTheNettyInsideRatis() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis.thirdparty.io..")
        .check(CODE);
  }

  @Test
  void packagesAreNamedForWhatTheyDo() {
    noClasses().should().resideInAnyPackage("..util..", "..impl..", "..common..").check(CODE);
  }
}
