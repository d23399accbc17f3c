package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.ledger.state.TenantNameRedactor;
import dev.hitless.policy.Attachment;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.PeerMessage;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Before a commit is refused because another tenant has its attachment, asks that tenant's owner
 * whether a commit that gives it up is on its way. Tenants take turns, so the later commit may well
 * be judged first. See journal/bugs/overtaken-removals.md.
 */
final class RemovalInquiries {
  private static final long ASK_AGAIN_MS = 100;
  private static final long UNANSWERED_MS = 500;
  private static final long FORGET_MS = 10_000;

  /** What the holder's owner has said last. */
  enum Word {
    NONE,
    UNKNOWN,
    REMOVAL_EXPECTED,
    KEPT
  }

  /** Of one commit. */
  static final class Inquiry {
    private final HeldAttachment about;
    private final Runnable onNews;
    private final long beganMs;
    private Word word = Word.NONE;
    private long askMs;
    private long firstWordMs = Long.MAX_VALUE;

    private Inquiry(HeldAttachment about, long beganMs, Runnable onNews) {
      this.beganMs = beganMs;
      this.about = about;
      this.onNews = onNews;
    }

    /** How long it took to be told, unless it was told to wait. */
    long checkingMs(long nowMs) {
      return word == Word.REMOVAL_EXPECTED ? 0 : Math.min(nowMs, firstWordMs) - beganMs;
    }

    Wait asWait() {
      String why =
          "%s on %s%s%s, whose commit that gives it up has yet to be made"
              .formatted(
                  new Attachment(about.port(), about.vlan(), Attachment.NO_MAC),
                  about.switchId(),
                  TenantNameRedactor.OWNED,
                  about.holder());
      return new Wait.Removal(Blocker.passing(Refusal.Reason.CONFLICT, why).refusal());
    }
  }

  private record Question(Inquiry inquiry, long askedMs) {}

  private final LedgerReplica replica;
  private final PeerMessenger peerMessenger;
  private final Outbox out;
  private final SequencedMap<Long, Question> unanswered = new LinkedHashMap<>();
  private long questions;

  RemovalInquiries(LedgerReplica replica, PeerMessenger peerMessenger, Outbox out) {
    this.replica = replica;
    this.peerMessenger = peerMessenger;
    this.out = out;
  }

  /** Asks if that is due. The word is {@code KEPT}, too, if there is nothing to ask about. */
  Word inquire(
      PendingCommit taker, Tenant tenant, Refusal why, WakeUpTimer timer, Runnable onNews) {
    Optional<HeldAttachment> held =
        replica.ledger().has(Feature.AWAITED_REMOVALS) && !taker.isAutomatic()
            ? HeldAttachment.firstOf(taker, taker.holdersBehind(why, tenant))
            : Optional.empty();
    if (held.isEmpty()) {
      return Word.KEPT;
    }
    Inquiry inquiry =
        taker
            .inquiry
            .filter(earlier -> earlier.about.equals(held.get()))
            .orElseGet(() -> new Inquiry(held.get(), out.nowMs(), onNews));
    taker.inquiry = Optional.of(inquiry);
    // Any longer, and a true conflict could end in a 503.
    if (inquiry.word == Word.UNKNOWN && timer.reached(taker.arrivedMs() + taker.quarterMs())) {
      inquiry.word = Word.KEPT;
    }
    if (inquiry.word != Word.KEPT && timer.reached(inquiry.askMs)) {
      ask(inquiry);
      timer.reached(inquiry.askMs);
    }
    return inquiry.word;
  }

  private void ask(Inquiry inquiry) {
    while (!unanswered.isEmpty()
        && out.nowMs() - unanswered.firstEntry().getValue().askedMs() > FORGET_MS) {
      unanswered.pollFirstEntry();
    }
    unanswered.put(++questions, new Question(inquiry, out.nowMs()));
    inquiry.askMs = out.nowMs() + UNANSWERED_MS;
    Ownership ownership = replica.ledger().ownership();
    peerMessenger.send(
        ownership.owners().get(ownership.shardOf(inquiry.about.holder())),
        PeerMessage.newBuilder()
            .setIncarnation(replica.incarnation())
            .setCallId(questions)
            .setRemovalQuery(
                inquiry.about.asQuery().setWaitedMs((int) (out.nowMs() - inquiry.beganMs))));
  }

  void onAnswer(PeerMessage answer) {
    if (answer.getIncarnation() == replica.incarnation()
        && unanswered.remove(answer.getCallId()) instanceof Question(Inquiry inquiry, long _)) {
      inquiry.word =
          switch (answer.getRemovalState()) {
            case REMOVAL_EXPECTED -> Word.REMOVAL_EXPECTED;
            case NO_REMOVAL -> Word.KEPT;
            case REMOVAL_UNKNOWN, UNRECOGNIZED -> Word.UNKNOWN;
          };
      inquiry.firstWordMs = Math.min(inquiry.firstWordMs, out.nowMs());
      inquiry.askMs = out.nowMs() + ASK_AGAIN_MS;
      inquiry.onNews.run();
    }
  }
}
