package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.LinkFrames;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.DigestKey;
import dev.hitless.wire.agent.Drain;
import dev.hitless.wire.agent.Drained;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/** Sends a frame over links and back for a controller, and tells it when they have drained. */
final class LinkDrainer {
  /** One that is forgotten gets a report for each link that has yet to answer. */
  private static final int MAX_GATHERINGS = 64;

  private record Gathering(List<Integer> ports, Set<Integer> awaited) {}

  private final Outbox outbox;
  private final Streams streams;

  /** By the number of their errand, the oldest first. */
  private final SequencedMap<Long, Gathering> gatherings = new LinkedHashMap<>();

  private long errands;

  LinkDrainer(Outbox outbox, Streams streams) {
    this.outbox = outbox;
    this.streams = streams;
  }

  void ask(long stream, Drain drain, Set<Integer> links, DigestKey key) {
    List<Integer> ports = drain.getPortsList().stream().distinct().filter(links::contains).toList();
    if (ports.isEmpty()) {
      return;
    }
    var errand = new LinkFrames.Errand(++errands, stream, drain.getAskedMs());
    if (drain.getTogether()) {
      gatherings.put(errand.number(), new Gathering(ports, new HashSet<>(ports)));
      if (gatherings.size() > MAX_GATHERINGS) {
        gatherings.pollFirstEntry();
      }
    }
    outbox.emit(
        new Effect.SendFrames(
            ports.stream()
                .map(
                    port ->
                        new PortFrame(port, LinkFrames.question(seal(key, port, errand), errand)))
                .toList()));
  }

  void onAnswer(CablingCheck cablingCheck, LinkFrames.Answer answer, DigestKey key) {
    LinkFrames.Errand errand = answer.errand();
    if (answer.nonce() != seal(key, cablingCheck.port, errand)
        || !cablingCheck.takeDrained(answer)) {
      return;
    }
    var drained = Drained.newBuilder().setAskedMs(errand.askedMs());
    Gathering gathering = gatherings.get(errand.number());
    if (gathering == null) {
      streams.tellOfDrain(errand.stream(), drained.setPort(cablingCheck.port).build());
    } else if (gathering.awaited().remove(cablingCheck.port) && gathering.awaited().isEmpty()) {
      gatherings.remove(errand.number());
      streams.tellOfDrain(errand.stream(), drained.addAllPorts(gathering.ports()).build());
    }
  }

  /** So that the far end can't make up an answer to a question that is yet to be asked. */
  private static long seal(DigestKey key, int port, LinkFrames.Errand errand) {
    return key.seal(key.seal(port, errand.number(), 0), errand.stream(), errand.askedMs());
  }
}
