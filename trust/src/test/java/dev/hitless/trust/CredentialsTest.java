package dev.hitless.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  /** Its jars are signed, and a rebooted switch would wait for them to be verified. */
  @Test
  void trustingAnAuthorityDoesNotLoadTheLibraryThatIssuesCertificates(@TempDir Path folder)
      throws Exception {
    Authority.in(folder).issueAgents(List.of("s1"));
    var others = new ArrayList<URL>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (!entry.contains("bouncycastle")) {
        others.add(Path.of(entry).toUri().toURL());
      }
    }

    try (var without =
        new URLClassLoader(others.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var start = without.loadClass(Start.class.getName()).getMethod("trust", Path.class);

      assertThat(start.invoke(null, folder)).isNotNull();
    }
  }

  public static final class Start {
    private Start() {}

    public static Object trust(Path folder) {
      return Credentials.load(folder, Identity.agent("s1")).trusting(Identity.Kind.CONTROLLER);
    }
  }
}
