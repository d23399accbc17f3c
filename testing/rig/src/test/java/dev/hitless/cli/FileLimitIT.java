package dev.hitless.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.layout.LabDir;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A controller stops if its ledger can't open a file, so connections must never take the last. */
class FileLimitIT {
  private static final int MAX_FILES = 768;

  @Test
  void oneTokensConnectionsLeaveFilesOver(@TempDir Path scratch) throws Exception {
    Files.writeString(
        Files.createDirectory(scratch.resolve("w")).resolve("fabric.json"),
        "{\"links\": [], \"switches\": [{\"id\": \"s1\", \"capacity\": 100}]}");
    var held = new ArrayList<Socket>();
    try (var lab = new TestLab(scratch, "lab")) {
      ProcessBuilder up = lab.command("up --dir DIR --workload w --controllers 1");
      up.command().addAll(0, List.of("prlimit", "--nofile=" + MAX_FILES));
      Finished.run(up, scratch).succeeded();
      var url = URI.create(lab.file().controllers().getFirst().url());
      String request =
          "GET /v1/tenants HTTP/1.1\r\nHost: c1\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(lab.file().token());
      SSLContext tls = trusting(new LabDir(scratch.resolve("lab")));

      while (held.size() < MAX_FILES) {
        held.add(tls.getSocketFactory().createSocket(url.getHost(), url.getPort()));
        assertThat(answerTo(request, held.getLast())).startsWith("HTTP/1.1 ");
      }
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  private static String answerTo(String request, Socket socket) throws IOException {
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return new String(socket.getInputStream().readNBytes(12), US_ASCII);
  }

  private static SSLContext trusting(LabDir dir) throws Exception {
    var credentials = Credentials.load(dir.certificates(), Identity.controller("c1"));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {credentials.trusting(Identity.Kind.CONTROLLER)}, null);
    return tls;
  }
}
