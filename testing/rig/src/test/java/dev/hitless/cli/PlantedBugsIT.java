package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import dev.hitless.simulation.planted.Patch;
import dev.hitless.simulation.planted.PatchedCode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * Plants each bug of {@code src/test/planted}, in code that the simulation doesn't run. The test
 * that its file names must then fail, with the words that it names. Without the bug, that test has
 * passed in its own module.
 */
class PlantedBugsIT {
  private static final Path ROOT = Path.of(System.getProperty("hitless.root")).toAbsolutePath();
  private static final Path BUGS = ROOT.resolve("testing/rig/src/test/planted");
  private static final int TEST_FAILED = 3;

  static List<String> bugs() throws IOException {
    try (Stream<Path> files = Files.list(BUGS)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void isCaught(String bug, @TempDir Path scratch) throws IOException {
    Patch patch = Patch.read(BUGS.resolve(bug));
    Path patched = scratch.resolve("classes");
    new PatchedCode(patch.applyIn(ROOT)).writeTo(patched);
    String[] moduleAndTest = patch.setting("test").split(" ", 2);
    Path module = ROOT.resolve(moduleAndTest[0]);

    // A process of its own, so that those which the test starts have the bug too.
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-cp");
    command.add(
        String.join(
            File.pathSeparator,
            patched.toString(),
            module.resolve("target/test-classes").toString(),
            System.getProperty("java.class.path")));
    command.add(OneTest.class.getName());
    command.add("dev.hitless." + moduleAndTest[0] + "." + moduleAndTest[1]);
    Finished test = Finished.run(new ProcessBuilder(command).directory(module.toFile()), scratch);

    assertThat(test.code()).as("%s must make its test fail: %s", bug, test).isEqualTo(TEST_FAILED);
    assertThat(test.out().substring(test.out().indexOf(OneTest.FAILURES)))
        .as("%s must be why its test fails", bug)
        .contains(patch.setting("fails-with"));
  }

  /** Runs CLASS#METHOD. */
  static final class OneTest {
    static final String FAILURES = "Failures:";

    private OneTest() {}

    public static void main(String[] arguments) {
      String[] test = arguments[0].split("#", 2);
      PostDiscoveryFilter named =
          one -> FilterResult.includedIf(one.getDisplayName().startsWith(test[1] + "("));
      var listener = new SummaryGeneratingListener();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(selectClass(test[0]))
                  .filters(named)
                  .build(),
              listener);
      var summary = listener.getSummary();
      System.out.println(summary.getTestsStartedCount() + " ran. " + FAILURES);
      summary.getFailures().forEach(failure -> System.out.println(failure.getException()));
      System.exit(summary.getTestsFailedCount() > 0 ? TEST_FAILED : 0);
    }
  }
}
