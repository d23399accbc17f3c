package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
  private static final Pattern LINK = Pattern.compile("]\\(([^):#]+)[)#]");

  @TempDir private Path scratch;

  @Test
  void archiveRunsThroughALinkAndItsSampleSettingsAreGood() throws IOException {
    var script =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            mkdir opt
            tar -xzf "$(HITLESS_LIB=$ROOT/cli/target/lib "$ROOT/scripts/package" .)" \
              -C opt --strip-components 1
            ln -s opt/bin/hitless hitless
            ./hitless certs --dir pki --controller c1
            sed "s|/etc/hitless/||; s|/var/lib/||" opt/etc/controller.conf >controller.conf
            ./hitless controller --config controller.conf --check
            ls opt/systemd
            """);
    script.environment().put("ROOT", System.getProperty("hitless.root"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));
    assertThat(Finished.run(script.directory(scratch.toFile()), scratch).succeeded())
        .contains("controller.conf are good", "hitless-controller.service");
    try (Stream<Path> files = Files.walk(scratch.resolve("opt"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".md")))
          .isNotEmpty()
          .allSatisfy(page -> assertLinksLeadSomewhere(page));
    }
  }

  private static void assertLinksLeadSomewhere(Path page) throws IOException {
    assertThat(LINK.matcher(Files.readString(page)).results())
        .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
  }
}
