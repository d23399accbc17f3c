package dev.hitless.cli.admin;

import com.google.common.collect.Streams;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.HubStatus;
import dev.hitless.wire.api.ListRevokedCertificatesRequest;
import dev.hitless.wire.api.ListTurnedAwayRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.ReinstateCertificateRequest;
import dev.hitless.wire.api.RevokeCertificateRequest;
import dev.hitless.wire.api.RevokedCertificate;
import dev.hitless.wire.api.RevokedCertificateList;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TurnedAwayAgent;
import dev.hitless.wire.api.TurnedAwayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certificate",
    description = "Revoke certificates of agents and controllers. To make them, see certs.",
    footer = {
      "  hitless switch show leaf-1       # shows the serial number that its agent uses",
      "  hitless certificate revoke 12b54f2ddcd80beb169a578309ff8ec5 -m 'leaf-1, stolen'",
      "  hitless certificate revoked",
      "  hitless certificate reinstate 12b54f2ddcd80beb169a578309ff8ec5"
    })
public final class CertificateCommand extends AdminCommand {
  private static final String SERIAL = "As switch show or openssl x509 -serial prints it.";

  @Command(
      description = "End a certificate's connections to every controller, and refuse new ones.")
  void revoke(
      @Parameters(paramLabel = "SERIAL", description = SERIAL) String serial,
      @Option(
              names = {"-m", "--comment"},
              defaultValue = "",
              description = "Whose it is, and why.")
          String comment) {
    Set<String> inUse = certificatesInUse();
    var request = RevokeCertificateRequest.newBuilder().setId(serial).setComment(comment);
    RevokedCertificate revoked = change(OperatorGrpc.getRevokeCertificateMethod(), request.build());
    print(
        revoked,
        () ->
            "Certificate " + serial + " is revoked. If its holder is to go on, give it a new one.");
    if (!inUse.contains(revoked.getSerial())) {
      err()
          .println(
              "warning: no connected agent uses that certificate. Unless it is a controller's or"
                  + " out of use, check the number: hitless switch show ID gives it as the"
                  + " certificate, and the datapath id is another number");
    }
  }

  /** Of the hubs and agents that are connected now, whether or not they were turned away. */
  private Set<String> certificatesInUse() {
    TurnedAwayList turnedAway =
        session()
            .call(
                OperatorGrpc.getListTurnedAwayMethod(), ListTurnedAwayRequest.getDefaultInstance());
    return Streams.concat(
            session().cluster().getHubsList().stream().map(HubStatus::getCertificate),
            session().switches().getSwitchesList().stream().map(SwitchStatus::getCertificate),
            turnedAway.getAgentsList().stream().map(TurnedAwayAgent::getCertificate))
        .collect(Collectors.toSet());
  }

  @Command(description = "List the revoked certificates.")
  void revoked() {
    RevokedCertificateList list =
        session()
            .call(
                OperatorGrpc.getListRevokedCertificatesMethod(),
                ListRevokedCertificatesRequest.getDefaultInstance());
    print(
        list,
        () ->
            Table.of(
                "SERIAL REVOKED BY COMMENT",
                list.getCertificatesList(),
                each ->
                    List.of(
                        each.getSerial(),
                        Phrases.time(each.getRevoked()),
                        each.getRevokedBy(),
                        each.getComment())));
  }

  @Command(description = "Take one off that list: it was revoked by mistake, or has expired.")
  void reinstate(@Parameters(paramLabel = "SERIAL", description = SERIAL) String serial) {
    var request = ReinstateCertificateRequest.newBuilder().setId(serial);
    print(
        change(OperatorGrpc.getReinstateCertificateMethod(), request.build()),
        () -> "Certificate " + serial + " is no longer revoked.");
  }
}
