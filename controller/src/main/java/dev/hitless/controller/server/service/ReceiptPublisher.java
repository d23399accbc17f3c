package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.Receipts;
import dev.hitless.wire.agent.Receipt;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Puts a revocation on the agents' disks, where it outlasts the loss of all controllers' disks. */
record ReceiptPublisher(ServiceContext parts) {
  /** One will do if no more answer in time. */
  private static final int WANTED_COPIES = 3;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(5);

  /** For a revocation that the ledger has. Throws unless an agent has stored it. */
  void handOut(Receipt.Builder subject) {
    parts.desk().read(ledger -> receiptIn(ledger, subject)).ifPresent(this::awaitCopies);
  }

  /** Likewise, but it waits only for the last, and is false at once if no agent is in reach. */
  boolean offer(List<Receipt.Builder> subjects) {
    List<AgentConnection> direct = directLinks();
    if (subjects.isEmpty() || direct.isEmpty()) {
      return false;
    }
    List<Receipt> all =
        parts
            .desk()
            .read(
                ledger ->
                    subjects.stream().flatMap(each -> receiptIn(ledger, each).stream()).toList());
    if (!all.isEmpty()) {
      for (Receipt receipt : all.subList(0, all.size() - 1)) {
        direct.forEach(link -> link.handOut(receipt, TIMEOUT));
      }
      awaitCopies(all.getLast());
    }
    return true;
  }

  boolean isAnyAgentInReach() {
    return !directLinks().isEmpty();
  }

  private List<AgentConnection> directLinks() {
    return parts.agents().all().stream().filter(link -> !link.isRelayed()).toList();
  }

  private static Optional<Receipt> receiptIn(Ledger ledger, Receipt.Builder subject) {
    boolean canBeKept =
        ledger.has(Feature.REVOCATION_RECEIPTS) && !ledger.fabric().switches().isEmpty();
    return ledger
        .sealingKey()
        .filter(_ -> canBeKept)
        .map(key -> Receipts.sealed(subject.setMark(ledger.marks().newest()), key));
  }

  private void awaitCopies(Receipt receipt) {
    long lastNanos = System.nanoTime() + TIMEOUT.toNanos();
    var asked = new HashSet<AgentConnection>();
    var copies = new AtomicInteger();
    while (System.nanoTime() - lastNanos < 0) {
      List<AgentConnection> direct = directLinks();
      for (AgentConnection link : direct) {
        if (asked.add(link)) {
          link.handOut(receipt, TIMEOUT).thenAccept(kept -> copies.addAndGet(kept ? 1 : 0));
        }
      }
      if (copies.get() >= Math.clamp(direct.size(), 1, WANTED_COPIES)) {
        return;
      }
      CoreQueries.pause(POLL);
    }
    if (copies.get() == 0) {
      throw ProblemException.askElsewhere(
          "it is revoked, but no agent has stored that yet, so old disks of the controllers would"
              + " bring it back");
    }
  }
}
