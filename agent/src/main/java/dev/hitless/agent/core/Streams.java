package dev.hitless.agent.core;

import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The current stream to each controller. An ended stream's waiting orders end with it. */
final class Streams {
  private final Outbox outbox;
  private final Map<String, Inbox> byController = new LinkedHashMap<>();

  Streams(Outbox outbox) {
    this.outbox = outbox;
  }

  /** Rule 7: a new stream from a controller supersedes its old one. */
  void open(long stream, String controller) {
    Inbox old = byController.put(controller, new Inbox(stream));
    if (old != null) {
      old.end();
      outbox.emit(new Effect.EndStream(old.stream(), "a newer stream supersedes this one"));
    }
  }

  void end(long stream) {
    find(stream).ifPresent(Inbox::end);
    byController.values().removeIf(Inbox::isEnded);
  }

  void endAll(String why) {
    for (Inbox inbox : where(_ -> true)) {
      end(inbox.stream());
      outbox.emit(new Effect.EndStream(inbox.stream(), why));
    }
  }

  void receive(long stream, List<Order> orders) {
    if (find(stream).filter(inbox -> !inbox.add(orders)).isPresent()) {
      end(stream);
      outbox.emit(new Effect.EndStream(stream, "too many orders wait for this switch"));
    }
  }

  private Optional<Inbox> find(long stream) {
    return byController.values().stream().filter(inbox -> inbox.stream() == stream).findFirst();
  }

  List<Inbox> where(Predicate<Inbox> test) {
    var found = new ArrayList<Inbox>();
    for (Inbox inbox : byController.values()) {
      if (test.test(inbox)) {
        found.add(inbox);
      }
    }
    return found;
  }

  void send(Inbox inbox, List<Report> reports) {
    if (!inbox.isEnded()) {
      outbox.emit(new Effect.Send(inbox.stream(), reports));
    }
  }
}
