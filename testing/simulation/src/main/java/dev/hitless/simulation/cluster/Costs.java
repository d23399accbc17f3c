package dev.hitless.simulation.cluster;

import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.peer.PeerMessage;
import java.util.EnumMap;
import java.util.Map;

/** Counts the messages and writes of a run, without those that an idle cluster makes too. */
public final class Costs {
  /** What is counted. */
  public enum Kind {
    PEER_MESSAGES,
    PEER_BYTES,
    APPENDS,
    APPENDED_BYTES,
    /** Each member syncs each record, as it does when no other record is there to share that. */
    SYNCS,
    ORDERS,
    ORDER_BYTES,
    REPORTS,
    BUNDLES,
    FLOW_MODS
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);

  private long surveyCount;

  /** Since the start, with the routine ones. */
  public long surveyCount() {
    return surveyCount;
  }

  /** Since the last call. */
  public Map<Kind, Long> take() {
    var taken = new EnumMap<>(counts);
    counts.clear();
    return taken;
  }

  void onSent(PeerMessage message) {
    if (!message.hasObservations()) {
      add(Kind.PEER_MESSAGES, 1);
      add(Kind.PEER_BYTES, message.getSerializedSize());
    }
  }

  void onSent(Order order) {
    if (order.hasSurvey()) {
      surveyCount++;
    } else {
      add(Kind.ORDERS, 1);
      add(Kind.ORDER_BYTES, order.getSerializedSize());
    }
  }

  void onSent(Report report) {
    add(Kind.REPORTS, report.hasSurveyed() ? 0 : 1);
  }

  void onProposed(LedgerRecord record, int members) {
    if (!record.hasTick()) {
      add(Kind.APPENDS, 1);
      add(Kind.APPENDED_BYTES, record.getSerializedSize());
      add(Kind.SYNCS, members);
    }
  }

  void onBundle(int flowMods) {
    add(Kind.BUNDLES, 1);
    add(Kind.FLOW_MODS, flowMods);
  }

  private void add(Kind kind, long amount) {
    counts.merge(kind, amount, Long::sum);
  }
}
