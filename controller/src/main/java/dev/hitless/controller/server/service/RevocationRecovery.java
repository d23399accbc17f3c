package dev.hitless.controller.server.service;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.trust.PackedSerials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.api.RevokedCertificate;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Revokes again what the ledger has forgotten and the agents have not. One sealed receipt is
 * enough. Agents keep only the latest, so while the cluster is held a certificate is also revoked
 * on the word of the agents of most switches. Fewer could be in a thief's hands.
 */
public record RevocationRecovery(ServiceContext parts) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationRecovery.class);
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MIN_WITNESSES = 2;

  /** Longer than a call takes, which hands out its own receipts. */
  private static final int ROUNDS_PER_LOOK_AT_OWED = 40;

  /** Until its thread is interrupted. */
  @Override
  public void run() {
    try {
      Set<String> owed = Set.of();
      Set<String> certificates = Set.of();
      for (long round = 1; true; round++) {
        Thread.sleep(PERIOD);
        tryToRecord();
        if (round % ROUNDS_PER_LOOK_AT_OWED == 0) {
          owed = new TokenIssuer(parts).offerIfStillOwed(owed);
          certificates = new CertificateHandler(parts).offerIfStillOwed(certificates);
        }
      }
    } catch (InterruptedException _) {
      // The controller is stopping.
    }
  }

  private void tryToRecord() {
    try {
      record();
    } catch (ProblemException _) {
      // The cluster is busy or has no majority.
    }
  }

  /** Returns once those that the agents have named so far are in the ledger. */
  void record() {
    honourReceipts();
    // While the hold may still end by itself, only what bears a seal is believed.
    if (parts.agents().asksForLostRevocations()
        && !parts.coreQueries().peek(core -> core.ledger().quarantines().awaitsSwitches())) {
      witnessed().forEach(this::revokeAgain);
    }
  }

  /** The same, for the receipts alone. It costs nothing unless a new one has been shown. */
  public void honourReceipts() {
    int known;
    do {
      known = parts.agents().receipts().waiting().size();
      askForOlderReceipts();
    } while (parts.agents().receipts().waiting().size() != known);
    List<Receipt> shown = parts.agents().receipts().waiting();
    if (!shown.isEmpty()) {
      parts
          .coreQueries()
          .read(ledger -> shown.stream().filter(each -> isLost(each, ledger)).toList())
          .forEach(this::honour);
      shown.forEach(parts.agents().receipts()::onCompared);
    }
  }

  /** A ledger that has the mark of an agent's oldest receipt has the earlier revocations too. */
  private void askForOlderReceipts() {
    Map<AgentConnection, Receipt> ends = parts.agents().receipts().pageEnds();
    if (!ends.isEmpty()) {
      parts
          .coreQueries()
          .read(
              ledger ->
                  ends.entrySet().stream()
                      .filter(end -> !ledger.marks().includes(end.getValue().getMark()))
                      .toList())
          .stream()
          .map(end -> end.getKey().askForReceiptsBefore(end.getValue(), PAGE_TIMEOUT))
          .toList()
          .forEach(CompletableFuture::join);
      ends.forEach(parts.agents().receipts()::onFollowedUp);
    }
  }

  private static boolean isLost(Receipt receipt, Ledger ledger) {
    return !ledger.marks().includes(receipt.getMark()) && ledger.setting(keyOf(receipt)).isEmpty();
  }

  /** The ledger notes it, so that no copy of the receipt can undo a later reinstatement. */
  private void honour(Receipt receipt) {
    if (!receipt.getCertificate().isEmpty()) {
      SerialNumber serial = SerialNumber.parse(receipt.getCertificate());
      if (!parts.agents().hasSharedRevocationOf(serial)) {
        revokeAgain(serial);
      }
    } else if (new TokenIssuer(parts).revokeAgain(receipt)) {
      LOG.warn("revoked the token {} again: the ledger had lost that", receipt.getToken());
    }
    var note = Setting.newBuilder().setKey(keyOf(receipt)).setValue(ByteString.copyFromUtf8("1"));
    CoreAnswers.administer(parts.coreQueries(), AdminRecord.newBuilder().setSetting(note));
  }

  private static String keyOf(Receipt receipt) {
    return "honoured-receipt/" + Long.toHexString(receipt.getSeal());
  }

  private void revokeAgain(SerialNumber serial) {
    var revoked =
        RevokedCertificate.newBuilder()
            .setSerial(serial.toString())
            .setComment("the ledger had lost this revocation")
            .setRevokedBy("the agents")
            .setRevoked(Timestamps.now());
    if (new CertificateHandler(parts).restore(serial, revoked.build())) {
      LOG.warn(
          "revoked certificate {} again: the ledger had lost that, and the agents had not", serial);
    }
  }

  private List<SerialNumber> witnessed() {
    Fabric fabric = parts.coreQueries().peek(core -> core.ledger().fabric());
    Map<ByteString, Long> answers =
        parts.agents().all().stream()
            .filter(agentConnection -> fabric.find(agentConnection.switchId()).isPresent())
            .collect(groupingBy(AgentConnection::remembered, counting()));
    var witnesses = new HashMap<SerialNumber, Long>();
    answers.forEach(
        (packed, count) ->
            PackedSerials.unpack(packed.toByteArray())
                .forEach(serial -> witnesses.merge(serial, count, Long::sum)));
    int needed = Math.max(MIN_WITNESSES, fabric.switches().size() / 2 + 1);
    witnesses.values().removeIf(count -> count < needed);
    witnesses.keySet().removeIf(parts.agents()::hasSharedRevocationOf);
    return List.copyOf(witnesses.keySet());
  }
}
