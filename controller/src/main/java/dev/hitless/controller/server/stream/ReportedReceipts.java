package dev.hitless.controller.server.stream;

import dev.hitless.policy.DigestKey;
import dev.hitless.protocol.Receipts;
import dev.hitless.wire.agent.Receipt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The true receipts that agents have shown, each until it has been compared with the ledger. A
 * running ledger loses nothing, so once is enough. Thread-safe.
 */
public final class ReportedReceipts {
  private final Map<Long, Receipt> waiting = new ConcurrentHashMap<>();
  private final Set<Long> compared = ConcurrentHashMap.newKeySet();
  private final Map<AgentConnection, Receipt> pageEnds = new ConcurrentHashMap<>();
  private volatile Optional<DigestKey> key = Optional.empty();

  public void checkWith(Optional<DigestKey> sealingKey) {
    key = sealingKey;
  }

  void add(List<Receipt> shown, AgentConnection from) {
    if (shown.size() == Receipts.PAGE
        && !compared.contains(shown.getLast().getSeal())
        && isTrue(shown.getLast())) {
      pageEnds.put(from, shown.getLast());
    }
    shown.stream()
        .limit(Receipts.PAGE)
        .filter(each -> !compared.contains(each.getSeal()))
        .filter(this::isTrue)
        .forEach(each -> waiting.putIfAbsent(each.getSeal(), each));
  }

  private boolean isTrue(Receipt receipt) {
    return key.filter(known -> Receipts.isSealed(receipt, known)).isPresent();
  }

  void onEnded(AgentConnection agentConnection) {
    pageEnds.remove(agentConnection);
  }

  /** The agents that may have older receipts, each with the oldest that it has shown. */
  public Map<AgentConnection, Receipt> pageEnds() {
    return Map.copyOf(pageEnds);
  }

  public void onFollowedUp(AgentConnection agentConnection, Receipt pageEnd) {
    pageEnds.remove(agentConnection, pageEnd);
  }

  public List<Receipt> waiting() {
    return List.copyOf(waiting.values());
  }

  public void onCompared(Receipt receipt) {
    compared.add(receipt.getSeal());
    waiting.remove(receipt.getSeal());
  }
}
