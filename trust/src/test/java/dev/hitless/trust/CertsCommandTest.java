package dev.hitless.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CertsCommandTest {
  @TempDir Path folder;

  @Test
  void aRenewalKeepsItsHostsUnlessOthersAreGiven() throws Exception {
    certs("--controller c1 --host ctl.example.net,10.0.0.7,fd00::7");
    List<String> first = names();

    certs("--controller c1");
    assertThat(names()).isEqualTo(first).contains("ctl.example.net", "10.0.0.7");

    assertThat(certs("--controller c1 --host 10.0.0.7,fd00::7"))
        .contains("no longer good for ctl.example.net.");
    assertThat(names()).doesNotContain("ctl.example.net");
  }

  @Test
  void aControllersCertificateSaysWhetherTheFolderHasOthers() {
    certs("--controller c1 --agent leaf");
    certs("--controller c1");
    assertThat(isOneOfSeveral("c1")).isFalse();

    certs("--controller c2");
    assertThat(isOneOfSeveral("c2")).isTrue();
    certs("--controller c1");
    assertThat(isOneOfSeveral("c1")).isTrue();
  }

  private boolean isOneOfSeveral(String name) {
    return SeveralControllers.areNotedIn(
        PemFiles.readCertificates(folder.resolve(name + ".pem")).getFirst());
  }

  @Test
  void aWrongNameOverwritesNoOthersCertificate() {
    certs("--controller c1 --agent leaf");
    SerialNumber before = SerialNumber.read(folder.resolve("c1.pem"));

    for (String wrong :
        List.of(
            "--agent Leaf_2", "--controller leaf", "--controller x --agent x", "--days 9999999")) {
      String[] arguments = ("--dir " + folder + " --controller c1 " + wrong).split(" ");
      assertThat(new CommandLine(new CertsCommand()).execute(arguments)).isOne();
      assertThat(SerialNumber.read(folder.resolve("c1.pem"))).as(wrong).isEqualTo(before);
    }
  }

  private String certs(String arguments) {
    var out = new StringWriter();
    var command = new CommandLine(new CertsCommand()).setOut(new PrintWriter(out, true));
    assertThat(command.execute(("--dir " + folder + " " + arguments).split(" "))).isZero();
    return out.toString();
  }

  private List<String> names() throws CertificateParsingException {
    return PemFiles.readCertificates(folder.resolve("c1.pem"))
        .getFirst()
        .getSubjectAlternativeNames()
        .stream()
        .map(name -> String.valueOf(name.get(1)))
        .toList();
  }
}
