package dev.hitless.controller.reach;

import dev.hitless.controller.event.Effect;
import dev.hitless.controller.event.Outbox;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.PeerMessage;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** Messages to controllers. Those to this one come back through {@link #takeLocal}. */
public final class Post {
  private final Replica replica;
  private final Outbox out;
  private final Queue<PeerMessage> local = new ArrayDeque<>();

  public Post(Replica replica, Outbox out) {
    this.replica = replica;
    this.out = out;
  }

  public void send(ControllerId to, PeerMessage.Builder message) {
    if (to.equals(replica.self())) {
      local.add(message.build());
    } else {
      out.emit(new Effect.TellPeer(to, message.build()));
    }
  }

  public void answer(Caller caller, Answer answer) {
    send(
        caller.controller(),
        PeerMessage.newBuilder()
            .setIncarnation(caller.incarnation())
            .setCallId(caller.id().value())
            .setAnswer(answer));
  }

  public Optional<PeerMessage> takeLocal() {
    return Optional.ofNullable(local.poll());
  }

  public boolean hasLocal() {
    return !local.isEmpty();
  }
}
