package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.AgentConnection;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.Receipts;
import dev.hitless.trust.Endorsement;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Puts a revocation or a change of members on the agents' disks, where it outlasts the loss of all
 * controllers' disks.
 */
record ReceiptPublisher(ServiceContext parts) {
  /** One will do if no more answer in time. */
  private static final int WANTED_COPIES = 3;

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Until then, another controller may vouch by the list that it has yet to replace. */
  private static final Duration TELLING = Duration.ofMillis(1_500);

  /** A hub may go on vouching for another until it notices that it hears no controller. */
  private static final Duration TELLING_BY_HUBS = Duration.ofSeconds(4);

  private static final Duration POLL = Duration.ofMillis(5);

  /** For a revocation that the ledger has. Throws unless an agent has stored it. */
  void handOut(Receipt.Builder subject) {
    parts.coreQueries().read(ledger -> receiptIn(ledger, subject)).ifPresent(this::awaitCopies);
  }

  /** Likewise, and returns only once no agent that has missed it still obeys the holder. */
  void handOutAndOutwait(Receipt.Builder subject) {
    long beganNanos = System.nanoTime();
    Optional<Receipt> receipt = parts.coreQueries().read(ledger -> receiptIn(ledger, subject));
    if (receipt.isEmpty()) {
      return;
    }
    Set<SwitchId> told = awaitCopies(receipt.get());
    List<SwitchId> all = parts.coreQueries().read(ReceiptPublisher::switchesWithAgents);
    boolean hasHalls = parts.coreQueries().read(ReceiptPublisher::hasHalls);
    boolean isLeased = hasHalls || parts.log().status().voters().size() > 1;
    long lastNanos =
        beganNanos + Endorsement.LEASE.plus(hasHalls ? TELLING_BY_HUBS : TELLING).toNanos();
    while (isLeased && !told.containsAll(all) && System.nanoTime() - lastNanos < 0) {
      CoreQueries.pause(POLL);
    }
  }

  /**
   * Leaves a mark from after a change of members with every switch, and with the agents in reach.
   * Earlier voters that start without the new ones lack that mark, and so stay held. An agent that
   * is away gets it with its next survey.
   */
  void noteChangeOfMembers() {
    if (parts.coreQueries().read(ledger -> ledger.has(Feature.UNPROVEN_STARTS))) {
      var note = Setting.newBuilder().setKey("changed-members").setRevokes(true);
      CoreAnswers.administer(parts.coreQueries(), AdminRecord.newBuilder().setSetting(note));
      offer(List.of(Receipt.newBuilder()));
    }
  }

  private static boolean hasHalls(Ledger ledger) {
    return ledger.fabric().switches().stream().anyMatch(each -> !each.hall().isEmpty());
  }

  private static List<SwitchId> switchesWithAgents(Ledger ledger) {
    return ledger.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> ledger.bindings().of(id).instance() != 0)
        .toList();
  }

  /**
   * Like {@link #handOut}, but it waits only for the last, and is false at once if no agent is in
   * reach.
   */
  boolean offer(List<Receipt.Builder> subjects) {
    List<AgentConnection> direct = directLinks();
    if (subjects.isEmpty() || direct.isEmpty()) {
      return false;
    }
    List<Receipt> all =
        parts
            .coreQueries()
            .read(
                ledger ->
                    subjects.stream().flatMap(each -> receiptIn(ledger, each).stream()).toList());
    if (!all.isEmpty()) {
      for (Receipt receipt : all.subList(0, all.size() - 1)) {
        direct.forEach(agentConnection -> agentConnection.handOut(receipt, TIMEOUT));
      }
      awaitCopies(all.getLast());
    }
    return true;
  }

  /**
   * Has one controller settle the notes under that prefix which were there at the last call too.
   * Returns those that it could settle now, for the next call.
   */
  Set<String> followOwed(String prefix, Set<String> owedBefore, Consumer<List<String>> settle) {
    try {
      List<String> owed =
          directLinks().isEmpty()
              ? List.of()
              : parts
                  .coreQueries()
                  .peek(
                      core ->
                          core.ownsFirstShard()
                              ? List.copyOf(core.ledger().settingKeysUnder(prefix))
                              : List.of());
      List<String> overdue = owed.stream().filter(owedBefore::contains).toList();
      if (!overdue.isEmpty()) {
        settle.accept(overdue);
      }
      return Set.copyOf(owed);
    } catch (ProblemException _) {
      return owedBefore;
    }
  }

  private List<AgentConnection> directLinks() {
    return parts.agents().all().stream()
        .filter(agentConnection -> !agentConnection.isRelayed())
        .toList();
  }

  private static Optional<Receipt> receiptIn(Ledger ledger, Receipt.Builder subject) {
    boolean canBeKept = !ledger.fabric().switches().isEmpty();
    // A sealed mark replaces the agent's own, which an unproven ledger has yet to be compared with.
    Mark mark =
        ledger.has(Feature.UNPROVEN_STARTS) && !ledger.quarantines().isUnproven()
            ? ledger.markForSwitches()
            : ledger.marks().newest();
    return ledger
        .sealingKey()
        .filter(_ -> canBeKept)
        .map(key -> Receipts.sealed(subject.setMark(mark), key));
  }

  /** Returns a live view of the switches that have it. */
  private Set<SwitchId> awaitCopies(Receipt receipt) {
    long lastNanos = System.nanoTime() + TIMEOUT.toNanos();
    var asked = new HashSet<AgentConnection>();
    Set<SwitchId> copies = ConcurrentHashMap.newKeySet();
    while (System.nanoTime() - lastNanos < 0) {
      List<AgentConnection> direct = directLinks();
      for (AgentConnection agentConnection : direct) {
        if (asked.add(agentConnection)) {
          agentConnection
              .handOut(receipt, TIMEOUT)
              .thenAccept(
                  kept -> copies.addAll(kept ? Set.of(agentConnection.switchId()) : Set.of()));
        }
      }
      if (copies.size() >= Math.clamp(direct.size(), 1, WANTED_COPIES)) {
        return copies;
      }
      CoreQueries.pause(POLL);
    }
    if (copies.isEmpty()) {
      throw ProblemException.askElsewhere(
          "it is done, but no agent has stored that yet, so old disks of the controllers would"
              + " undo it unnoticed");
    }
    return copies;
  }
}
