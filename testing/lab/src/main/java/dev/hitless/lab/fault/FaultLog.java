package dev.hitless.lab.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.JsonLines;
import dev.hitless.lab.workload.Workload;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** What faults really did, and when. Thread-safe. */
public final class FaultLog {
  /**
   * A fault, from just before its first effect until what it hit was back.
   *
   * @param hit the controllers or switches
   * @param restart after a kill or a reboot, from starting them again until they vote or serve
   */
  public record Occurrence(Fault fault, List<String> hit, Span span, Optional<Span> restart) {
    Occurrence(Fault fault, List<String> hit, Span span) {
      this(fault, hit, span, Optional.empty());
    }

    /** Until what it killed was started again, however long that then took. */
    Span held() {
      return new Span(span.fromNanos(), restart.map(Span::fromNanos).orElse(span.untilNanos()));
    }
  }

  /** A controller took no requests. While it warms up after a restart, it votes all the same. */
  record Absence(String controller, Span span, long votesFromNanos) {
    Absence(String controller, Span span) {
      this(controller, span, span.untilNanos());
    }
  }

  /** These tenants' rules were corrupted, at some time in the span. */
  record Damage(String switchId, Set<Integer> tenants, Span span) {}

  final List<Absence> absences = new CopyOnWriteArrayList<>();
  final List<Damage> damages = new CopyOnWriteArrayList<>();

  /** By when a fault of a switch or a link was begun: when all its steps had been taken. */
  final Map<Long, Long> madeNanos = new ConcurrentHashMap<>();

  private final List<Occurrence> occurrences = new CopyOnWriteArrayList<>();

  /**
   * Reads faults that somebody else injected. Each line is as in a workload, with {@code atUnixMs}
   * for {@code atMs}, and always with {@code forMs}. A controller's fault names {@code
   * controllers}, and a corruption {@code tenantNumbers}.
   */
  public static FaultLog declaredIn(Path file, Workload workload) {
    var log = new FaultLog();
    new JsonLines(file).parseAll(text -> log.declare(JsonFiles.MAPPER.readTree(text), workload));
    return log;
  }

  /** In the order in which they began. */
  public List<Occurrence> occurrences() {
    return occurrences.stream()
        .sorted(Comparator.comparingLong(one -> one.span().fromNanos()))
        .toList();
  }

  void add(Occurrence occurrence) {
    occurrences.add(occurrence);
  }

  /** The line of a fault that is over, in the form that {@link #declaredIn} reads. */
  ObjectNode declaration(ObjectNode asked, Occurrence done) {
    Span held = done.held();
    long fromMs = TimeUnit.NANOSECONDS.toMillis(held.fromNanos());
    ObjectNode line = asked.deepCopy();
    line.put("atUnixMs", fromMs).put("forMs", Math.ceilDiv(held.untilNanos(), 1_000_000) - fromMs);
    if (asked.has("target")) {
      done.hit().forEach(line.putArray("controllers")::add);
    }
    if (done.fault() instanceof Fault.CorruptTables) {
      damages.stream()
          .filter(one -> done.hit().contains(one.switchId()) && held.overlaps(one.span()))
          .flatMap(one -> one.tenants().stream())
          .forEach(line.putArray("tenantNumbers")::add);
    }
    return line;
  }

  private Occurrence declare(JsonNode line, Workload workload) {
    Fault fault = workload.possible(Fault.parse(line));
    long from = TimeUnit.MILLISECONDS.toNanos(line.required("atUnixMs").asLong());
    var span =
        new Span(from, from + TimeUnit.MILLISECONDS.toNanos(line.required("forMs").asLong()));
    List<String> hit = line.path("controllers").valueStream().map(JsonNode::asText).toList();
    if (!(fault instanceof Fault.Partial)) {
      hit.forEach(name -> absences.add(new Absence(name, span)));
    }
    if (fault instanceof Fault.CorruptTables(List<String> switches, _)) {
      var tenants = line.required("tenantNumbers").valueStream().map(JsonNode::asInt).toList();
      switches.forEach(id -> damages.add(new Damage(id, Set.copyOf(tenants), span)));
    }
    var occurrence =
        new Occurrence(
            fault,
            fault instanceof Fault.OnSwitches on && !(on instanceof Fault.Partial)
                ? on.switches()
                : hit,
            span);
    add(occurrence);
    return occurrence;
  }
}
