package dev.hitless.checker.history;

import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Details;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.checker.model.Stage;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessageUnpacker;
import org.msgpack.value.ValueType;

/** Reads what {@link EventWriter} wrote. */
final class EventReader implements Closeable {
  private final MessageUnpacker in;
  private final List<String> names = new ArrayList<>();

  /**
   * In an hour the same probes, paths and rules come up millions of times, so events share them.
   */
  private final Map<Object, Object> seen = new HashMap<>();

  EventReader(Path file) throws IOException {
    in = MessagePack.newDefaultUnpacker(new GZIPInputStream(Files.newInputStream(file), 65_536));
  }

  Fabric readFabric() throws IOException {
    var capacities = new LinkedHashMap<String, Integer>();
    for (int left = number(); left > 0; left--) {
      capacities.put(name(), number());
    }
    var links = new ArrayList<Fabric.Link>();
    for (int left = number(); left > 0; left--) {
      links.add(
          new Fabric.Link(new Fabric.Port(name(), number()), new Fabric.Port(name(), number())));
    }
    return new Fabric(capacities, links);
  }

  List<Event> readEvents() throws IOException {
    var events = new ArrayList<Event>();
    EventTag[] tags = EventTag.values();
    for (EventTag tag = choice(tags); tag != EventTag.END; tag = choice(tags)) {
      events.add(event(tag));
    }
    // Reading to the end is what makes gzip verify its checksum.
    if (in.hasNext()) {
      throw new IOException("there is more after the last event");
    }
    return events;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private Event event(EventTag tag) throws IOException {
    return switch (tag) {
      case LOADED -> new Event.Loaded(change());
      case SUBMITTED ->
          new Event.Submitted(name(), wide(), change(), choice(Event.Expectation.values()), wide());
      case ANSWERED ->
          new Event.Answered(
              name(), name(), wide(), choice(Event.Outcome.values()), wide(), name());
      case IN_FORCE_ELSEWHERE -> new Event.InForceElsewhere(name(), wide(), wide(), switches());
      case LOOKED_UP ->
          new Event.LookedUp(name(), name(), wide(), choice(Event.Outcome.values()), wide());
      case VERSION_READ -> new Event.VersionRead(name(), wide(), wide(), wide());
      case PROBE ->
          new Event.Probe(
              name(),
              attachment(),
              shared(packet()),
              wide(),
              wide(),
              flag(),
              hops(),
              shared(ending()));
      case OUTAGE ->
          new Event.Outage(
              name(), number(), choice(Event.Outage.Kind.values()), wide(), wide(), wide());
      case CORRUPTED -> new Event.Corrupted(name(), name(), wide(), wide());
      case TABLE_CHANGED ->
          new Event.TableChanged(name(), name(), wide(), wide(), entries(), entries());
      case AGENT_ACCEPTED -> new Event.AgentAccepted(name(), wide(), wide(), flag());
      case FINAL_TABLE -> new Event.FinalTable(name(), name(), entries(), number());
      case TABLES_READ -> new Event.TablesRead(name());
      case END -> throw new AssertionError("the end is not an event");
    };
  }

  private List<String> switches() throws IOException {
    var ids = new ArrayList<String>();
    for (int left = number(); left > 0; left--) {
      ids.add(name());
    }
    return shared(ids);
  }

  private List<Event.Hop> hops() throws IOException {
    var hops = new ArrayList<Event.Hop>();
    for (int left = number(); left > 0; left--) {
      hops.add(new Event.Hop(name(), rule()));
    }
    return shared(hops);
  }

  private Ending ending() throws IOException {
    return switch (number()) {
      case 0 -> new Ending.Delivered(attachment(), number());
      case 1 -> new Ending.Dropped(name(), choice(Ending.Cause.values()));
      default -> new Ending.Lost();
    };
  }

  private Change change() throws IOException {
    return new Change(name(), flag(), entries(), entries(), in.tryUnpackNil() ? null : name());
  }

  private List<Entry> entries() throws IOException {
    var entries = new ArrayList<Entry>();
    for (int left = number(); left > 0; left--) {
      entries.add(flag() ? shared(rule()) : attachment());
    }
    return entries;
  }

  private Rule rule() throws IOException {
    return new Rule(
        name(),
        number(),
        new Match(
            number(), prefix(), prefix(), number(), number(), number(), number(), number(),
            details()),
        new Action(number(), number(), number(), stage(), name()));
  }

  private Stage stage() throws IOException {
    return flag() ? new Stage(number(), groups(), groups()) : Stage.UNNAMED;
  }

  private Set<Integer> groups() throws IOException {
    var groups = new HashSet<Integer>();
    for (int left = number(); left > 0; left--) {
      groups.add(number());
    }
    return groups;
  }

  private Details details() throws IOException {
    return flag()
        ? new Details(
            number(),
            number(),
            flag(),
            number(),
            number(),
            stage(),
            number(),
            number(),
            new Details.Quoted(number(), number(), number(), prefix()))
        : Details.NONE;
  }

  private Prefix prefix() throws IOException {
    var prefix = new Prefix(number(), number(), ipv6());
    return prefix.equals(Prefix.ANY) ? Prefix.ANY : prefix;
  }

  private @Nullable BigInteger ipv6() throws IOException {
    return in.hasNext() && in.getNextFormat().getValueType() == ValueType.BINARY
        ? new BigInteger(in.readPayload(in.unpackBinaryHeader()))
        : null;
  }

  private Packet packet() throws IOException {
    return new Packet(
        number(), number(), number(), number(), number(), flag(), flag(), ipv6(), ipv6());
  }

  private Attachment attachment() throws IOException {
    return shared(new Attachment(name(), number(), number(), wide(), sources(), name()));
  }

  private Set<Prefix> sources() throws IOException {
    var sources = new Prefix[number()];
    for (int index = 0; index < sources.length; index++) {
      sources[index] = new Prefix(number(), number(), ipv6());
    }
    return Set.of(sources);
  }

  @SuppressWarnings("unchecked") // Only a value of its own type equals it.
  private <T> T shared(T value) {
    return (T) seen.computeIfAbsent(value, same -> same);
  }

  private String name() throws IOException {
    if (in.getNextFormat().getValueType() != ValueType.STRING) {
      return names.get(number());
    }
    names.add(in.unpackString().intern());
    return names.getLast();
  }

  private <T> T choice(T[] values) throws IOException {
    return values[number()];
  }

  private boolean flag() throws IOException {
    return in.unpackBoolean();
  }

  private int number() throws IOException {
    return in.unpackInt();
  }

  private long wide() throws IOException {
    return in.unpackLong();
  }
}
