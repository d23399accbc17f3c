package dev.hitless.controller.server.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.server.access.RevokedCertificates;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.ReinstateCertificateRequest;
import dev.hitless.wire.api.RevokeCertificateRequest;
import dev.hitless.wire.api.RevokedCertificate;
import dev.hitless.wire.api.RevokedCertificateList;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Revokes, lists and reinstates the certificates of agents and controllers. */
final class CertificateHandler {
  private static final int MAX_REVOKED = 10_000;
  private static final int MAX_COMMENT_LENGTH = 200;
  private static final Duration STORING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(50);

  /** Followed by a serial number, from before its revocation until that has a receipt. */
  private static final String OWED = "owed-certificate-receipt/";

  private final CoreQueries coreQueries;
  private final Credentials own;
  private final ReplicatedLog log;
  private final ReceiptPublisher receipts;

  CertificateHandler(ServiceContext parts) {
    coreQueries = parts.coreQueries();
    own = parts.credentials();
    log = parts.log();
    receipts = new ReceiptPublisher(parts);
  }

  RevokedCertificate revoke(AdminCall call, RevokeCertificateRequest request) {
    RevokedCertificate revoked =
        call.once(RevokedCertificate.parser(), () -> tryToRevoke(call, request));
    SerialNumber serial = SerialNumber.parse(revoked.getSerial());
    if (find(serial).isEmpty()) {
      // It has been reinstated since the attempt that counted.
      return revoked;
    }
    awaitOtherVoters(serial);
    receipts.handOutAndOutwait(Receipt.newBuilder().setCertificate(revoked.getSerial()));
    strike(OWED + revoked.getSerial());
    return revoked;
  }

  /**
   * A voter that starts without a controller's revocation, and hears only that controller, would
   * vouch for it to the agents.
   */
  private void awaitOtherVoters(SerialNumber serial) {
    long lastNanos = System.nanoTime() + STORING_TIMEOUT.toNanos();
    List<String> lacking;
    while (!(lacking = CoreQueries.await(log.votersThatMayAccept(serial), STORING_TIMEOUT))
        .isEmpty()) {
      if (System.nanoTime() - lastNanos > 0) {
        throw ProblemException.askLater(
            "it is revoked, but %s may not know that, and could vouch for its holder. Bring that voter back, or remove it from the cluster"
                .formatted(lacking.getFirst()));
      }
      CoreQueries.pause(POLL);
    }
  }

  /** For revocations whose callers found no agent, and haven't come back. */
  Set<String> offerIfStillOwed(Set<String> owedBefore) {
    return receipts.followOwed(OWED, owedBefore, notes -> notes.forEach(this::settle));
  }

  private void settle(String note) {
    find(SerialNumber.parse(note.substring(OWED.length())))
        .ifPresent(each -> receipts.handOut(Receipt.newBuilder().setCertificate(each.getSerial())));
    strike(note);
  }

  private void strike(String note) {
    CoreAnswers.administer(coreQueries, storing(Setting.newBuilder().setKey(note)));
  }

  /** Asking again changes nothing. */
  private RevokedCertificate tryToRevoke(AdminCall call, RevokeCertificateRequest request) {
    SerialNumber serial = parse(request.getId());
    Optional<RevokedCertificate> earlier = find(serial);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    check(serial, request.getComment());
    var revoked =
        RevokedCertificate.newBuilder()
            .setSerial(serial.toString())
            .setComment(request.getComment())
            .setRevokedBy(call.caller().name())
            .setRevoked(Timestamps.now())
            .build();

    call.makePart(
        storing(Setting.newBuilder().setKey(OWED + serial).setValue(ByteString.copyFromUtf8("1"))));
    return call.make(
        storing(settingOf(serial).setValue(revoked.toByteString()).setRevokes(true)), revoked);
  }

  /** False if it is revoked already, or may not be. */
  boolean restore(SerialNumber serial, RevokedCertificate revoked) {
    if (find(serial).isPresent()
        || serial.equals(own.serial())
        || own.revocations().list().serials().size() >= MAX_REVOKED) {
      return false;
    }
    CoreAnswers.administer(
        coreQueries, storing(settingOf(serial).setValue(revoked.toByteString()).setRevokes(true)));
    return true;
  }

  private void check(SerialNumber serial, String comment) {
    if (comment.length() > MAX_COMMENT_LENGTH) {
      throw ProblemException.invalid("a comment has " + MAX_COMMENT_LENGTH + " characters at most");
    } else if (serial.equals(own.serial())) {
      String why = "the controller that answers uses that certificate, and would cut itself off";
      throw coreQueries.read(ledger -> ledger.ownership().members().size()) > 1
          ? ProblemException.askElsewhere(why)
          : new ProblemException(
              Problem.Reason.CONFLICT,
              why + ". Give it a new one first, or remove it from the cluster");
    } else if (list().getCertificatesCount() >= MAX_REVOKED) {
      throw ProblemException.invalid(
          MAX_REVOKED
              + " certificates are revoked. Take those that have expired off the list, with"
              + " hitless certificate reinstate");
    }
  }

  RevokedCertificateList list() {
    return RevokedCertificateList.newBuilder()
        .addAllCertificates(RevokedCertificates.in(coreQueries.read(Ledger::settings)))
        .build();
  }

  RevokedCertificate reinstate(AdminCall call, ReinstateCertificateRequest request) {
    return call.once(RevokedCertificate.parser(), () -> tryToReinstate(call, request.getId()));
  }

  private RevokedCertificate tryToReinstate(AdminCall call, String id) {
    SerialNumber serial = parse(id);
    RevokedCertificate revoked =
        find(serial)
            .orElseThrow(
                () -> ProblemException.notFound("certificate " + serial + " is not revoked"));
    return call.make(storing(settingOf(serial).setReinstates(true)), revoked);
  }

  private Optional<RevokedCertificate> find(SerialNumber serial) {
    return coreQueries
        .read(ledger -> ledger.setting(RevokedCertificates.keyOf(serial)))
        .map(RevokedCertificates::parse);
  }

  static SerialNumber parse(String id) {
    try {
      return SerialNumber.parse(id);
    } catch (IllegalArgumentException e) {
      throw ProblemException.invalid(String.valueOf(e.getMessage()));
    }
  }

  private static Setting.Builder settingOf(SerialNumber serial) {
    return Setting.newBuilder().setKey(RevokedCertificates.keyOf(serial));
  }

  private static AdminRecord.Builder storing(Setting.Builder setting) {
    return AdminRecord.newBuilder().setSetting(setting);
  }
}
