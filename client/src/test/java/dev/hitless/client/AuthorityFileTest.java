package dev.hitless.client;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.trust.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityFileTest {
  @Test
  void theCallsThatFailWithOneConnectionHaveTheFileReadOnce(
      @TempDir Path first, @TempDir Path second, @TempDir Path third) throws IOException {
    Authority.in(first);
    var file = new AuthorityFile(Authority.certificateFile(first));
    var trust = (X509TrustManager) file.trust();
    add(second, first);

    for (int call = 0; call < 600; call++) {
      file.doubt();
    }
    assertThat(trust.getAcceptedIssuers()).hasSize(1);
    file.readIfDoubted();
    add(third, first);
    file.readIfDoubted();

    assertThat(trust.getAcceptedIssuers()).hasSize(2);
  }

  private static void add(Path another, Path to) throws IOException {
    Authority.in(another);
    byte[] certificate = Files.readAllBytes(Authority.certificateFile(another));
    Files.write(Authority.certificateFile(to), certificate, APPEND);
  }
}
