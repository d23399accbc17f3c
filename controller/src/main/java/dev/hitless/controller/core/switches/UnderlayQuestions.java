package dev.hitless.controller.core.switches;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.cluster.PeerMessenger;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.policy.Footprint;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchLabels;
import dev.hitless.wire.peer.DrainUnderlay;
import dev.hitless.wire.peer.PeerMessage;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** Only the owner of shard 0 knows the routes, so every controller has that one drain them. */
public final class UnderlayQuestions {
  private record Open(Watermark mark, long firstAskedMs) {}

  private final LedgerReplica replica;
  private final PeerMessenger peers;
  private final Outbox out;
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();
  private long lastNumber;

  public UnderlayQuestions(LedgerReplica replica, PeerMessenger peers, Outbox out) {
    this.replica = replica;
    this.peers = peers;
    this.out = out;
  }

  Watermark markOf(Footprint.Carried packets) {
    return new Watermark.OfUnderlay(++lastNumber, packets);
  }

  void ask(Watermark.OfUnderlay mark, Predicate<SwitchId> excused) {
    long nowMs = out.nowMs();
    if (!mark.mayAsk(nowMs)) {
      return;
    }
    while (!open.isEmpty()
        && nowMs - open.firstEntry().getValue().firstAskedMs() > PacketDrain.WITHOUT_EVIDENCE_MS) {
      open.pollFirstEntry();
    }
    mark.onAsked(nowMs);
    open.putIfAbsent(mark.number, new Open(mark, nowMs));
    peers.send(
        keeper(),
        PeerMessage.newBuilder()
            .setIncarnation(replica.incarnation())
            .setCallId(mark.number)
            .setDrainUnderlay(
                DrainUnderlay.newBuilder()
                    .setSources(without(excused, mark.packets.sources()))
                    .setTargets(without(excused, mark.packets.targets()))));
  }

  private ByteString without(Predicate<SwitchId> excused, BitSet labels) {
    SwitchLabels names = replica.ledger().fabric().labels();
    var rest = new BitSet();
    labels.stream()
        .filter(label -> label != SwitchLabels.UNLABELLED && !excused.test(names.nameOf(label)))
        .forEach(rest::set);
    return ByteString.copyFrom(rest.toByteArray());
  }

  private ControllerId keeper() {
    return replica.ledger().ownership().owners().getFirst();
  }

  /** One that has lost the shard may not know that the routes have changed. */
  public void onAnswer(ControllerId from, PeerMessage answer) {
    if (answer.getIncarnation() == replica.incarnation()
        && from.equals(keeper())
        && open.remove(answer.getCallId()) instanceof Open asked) {
      asked.mark().raiseTo(asked.firstAskedMs());
    }
  }
}
