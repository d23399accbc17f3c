package dev.hitless.controller.service;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.link.AgentLink;
import dev.hitless.policy.Fabric;
import dev.hitless.trust.PackedSerials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.api.RevokedCertificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While the cluster is held, revokes again the certificates that the ledger has forgotten and the
 * agents of most switches have not. Fewer could be in a thief's hands.
 */
public record LostRevocations(Parts parts) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(LostRevocations.class);
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int MIN_WITNESSES = 2;

  /** Until its thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        tryToRecord();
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
    if (!parts.agents().asksForLostRevocations()) {
      return;
    }
    var calls = new CertificateCalls(parts.desk(), parts.credentials());
    for (SerialNumber serial : witnessed()) {
      var revoked =
          RevokedCertificate.newBuilder()
              .setSerial(serial.toString())
              .setComment("the ledger had lost this revocation")
              .setRevokedBy("the agents")
              .setRevoked(Timestamps.now());
      if (calls.restore(serial, revoked.build())) {
        LOG.warn(
            "revoked certificate {} again: the ledger had lost that, and the agents had not",
            serial);
      }
    }
  }

  private List<SerialNumber> witnessed() {
    Fabric fabric = parts.desk().peek(core -> core.ledger().fabric());
    Map<ByteString, Long> answers =
        parts.agents().all().stream()
            .filter(link -> fabric.find(link.switchId()).isPresent())
            .collect(groupingBy(AgentLink::remembered, counting()));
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
