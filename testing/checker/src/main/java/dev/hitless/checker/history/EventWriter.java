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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePacker;

/**
 * Writes events as gzipped MessagePack, each field in the order of its record. A name is spelt out
 * the first time and numbered after that. Thread-safe.
 */
final class EventWriter implements Closeable {
  private final MessagePacker out;
  private final Map<String, Integer> names = new HashMap<>();
  private boolean closed;

  EventWriter(Path file) throws IOException {
    out =
        MessagePack.newDefaultPacker(
            new GZIPOutputStream(Files.newOutputStream(file), 16_384) {
              {
                def.setLevel(Deflater.BEST_SPEED);
              }
            });
  }

  synchronized void write(Fabric fabric) throws IOException {
    numbers(fabric.capacities().size());
    for (var capacity : fabric.capacities().entrySet()) {
      name(capacity.getKey()).numbers(capacity.getValue());
    }
    numbers(fabric.links().size());
    for (Fabric.Link link : fabric.links()) {
      name(link.a().switchId()).numbers(link.a().number());
      name(link.b().switchId()).numbers(link.b().number());
    }
  }

  synchronized void write(Event event) throws IOException {
    if (closed) {
      throw new IOException("it was closed before " + event.getClass().getSimpleName());
    }
    switch (event) {
      case Event.Loaded e -> choice(EventTag.LOADED).change(e.change());
      case Event.Submitted e -> {
        choice(EventTag.SUBMITTED).name(e.requestId()).numbers(e.nanos()).change(e.change());
        choice(e.expectation()).numbers(e.baseVersion());
      }
      case Event.Answered e -> {
        choice(EventTag.ANSWERED).name(e.tenant()).name(e.requestId()).numbers(e.nanos());
        choice(e.outcome()).numbers(e.version()).name(e.detail());
      }
      case Event.InForceElsewhere e -> {
        choice(EventTag.IN_FORCE_ELSEWHERE).name(e.tenant());
        numbers(e.nanos(), e.version(), e.pending().size());
        for (String id : e.pending()) {
          name(id);
        }
      }
      case Event.LookedUp e -> {
        choice(EventTag.LOOKED_UP).name(e.tenant()).name(e.requestId()).numbers(e.nanos());
        choice(e.outcome()).numbers(e.version());
      }
      case Event.VersionRead e -> {
        choice(EventTag.VERSION_READ).name(e.tenant());
        numbers(e.askedNanos(), e.answeredNanos(), e.version());
      }
      case Event.Probe e -> choice(EventTag.PROBE).probe(e);
      case Event.Outage e -> {
        choice(EventTag.OUTAGE).name(e.switchId()).numbers(e.port()).choice(e.kind());
        numbers(e.fromNanos(), e.untilNanos(), e.madeNanos());
      }
      case Event.Corrupted e -> {
        choice(EventTag.CORRUPTED).name(e.switchId()).name(e.tenant());
        numbers(e.fromNanos(), e.untilNanos());
      }
      case Event.TableChanged e -> {
        choice(EventTag.TABLE_CHANGED)
            .name(e.switchId())
            .name(e.tenant())
            .numbers(e.nanos(), e.spreadNanos());
        entries(e.removed()).entries(e.added());
      }
      case Event.AgentAccepted e ->
          choice(EventTag.AGENT_ACCEPTED)
              .name(e.switchId())
              .numbers(e.nanos(), e.epoch())
              .flag(e.write());
      case Event.FinalTable e -> {
        choice(EventTag.FINAL_TABLE).name(e.switchId()).name(e.tenant());
        entries(e.entries()).numbers(e.strayFlows());
      }
      case Event.TablesRead e -> choice(EventTag.TABLES_READ).name(e.switchId());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      choice(EventTag.END);
      out.close();
    }
  }

  private void probe(Event.Probe probe) throws IOException {
    Packet packet = probe.packet();
    name(probe.tenant()).attachment(probe.entry());
    numbers(packet.ipSrc(), packet.ipDst(), packet.ipProto(), packet.srcPort(), packet.dstPort());
    flag(packet.laterFragment()).flag(packet.syn());
    ipv6(packet.ipv6Src()).ipv6(packet.ipv6Dst());
    numbers(probe.sentNanos(), probe.endedNanos()).flag(probe.traced());
    numbers(probe.hops().size());
    for (Event.Hop hop : probe.hops()) {
      name(hop.tenant()).rule(hop.rule());
    }
    switch (probe.ending()) {
      case Ending.Delivered(Attachment at, int dscp) -> numbers(0).attachment(at).numbers(dscp);
      case Ending.Dropped(String at, Ending.Cause cause) -> numbers(1).name(at).choice(cause);
      case Ending.Lost _ -> numbers(2);
    }
  }

  private void change(Change change) throws IOException {
    name(change.tenant()).flag(change.replace()).entries(change.put()).entries(change.delete());
    if (change.flaw() == null) {
      out.packNil();
    } else {
      name(change.flaw());
    }
  }

  private EventWriter entries(List<Entry> entries) throws IOException {
    numbers(entries.size());
    for (Entry entry : entries) {
      switch (entry) {
        case Rule rule -> flag(true).rule(rule);
        case Attachment attachment -> flag(false).attachment(attachment);
      }
    }
    return this;
  }

  private void rule(Rule rule) throws IOException {
    Match match = rule.match();
    Action action = rule.action();
    name(rule.switchId()).numbers(rule.priority(), match.inPort());
    prefix(match.ipSrc()).prefix(match.ipDst());
    numbers(match.ipProto(), match.srcPort(), match.dstPort(), match.dscp(), match.laterFragment());
    details(match.details());
    numbers(action.output(), action.vlan(), action.setDscp());
    stage(action.next());
    name(action.towards());
  }

  private EventWriter prefix(Prefix prefix) throws IOException {
    return numbers(prefix.address(), prefix.length()).ipv6(prefix.ipv6());
  }

  /** Nothing else is written as bytes, so IPv4 needs no mark in its place. */
  private EventWriter ipv6(@Nullable BigInteger address) throws IOException {
    if (address != null) {
      byte[] bytes = address.toByteArray();
      out.packBinaryHeader(bytes.length).writePayload(bytes);
    }
    return this;
  }

  private void stage(Stage stage) throws IOException {
    flag(!stage.equals(Stage.UNNAMED));
    if (!stage.equals(Stage.UNNAMED)) {
      numbers(stage.number());
      for (Set<Integer> groups : List.of(stage.srcGroups(), stage.dstGroups())) {
        numbers(groups.size());
        for (int group : groups) {
          numbers(group);
        }
      }
    }
  }

  private void details(Details details) throws IOException {
    flag(!details.equals(Details.NONE));
    if (!details.equals(Details.NONE)) {
      numbers(details.lastSrcPort(), details.lastDstPort()).flag(details.opensConnection());
      numbers(details.icmpType(), details.icmpCode()).stage(details.stage());
      numbers(details.reply(), details.related(), details.quoted().protocol());
      numbers(details.quoted().firstPort(), details.quoted().lastPort())
          .prefix(details.quoted().end());
    }
  }

  private EventWriter attachment(Attachment attachment) throws IOException {
    name(attachment.switchId())
        .numbers(
            attachment.port(), attachment.vlan(), attachment.mac(), attachment.sources().size());
    for (Prefix source : attachment.sources()) {
      prefix(source);
    }
    return name(attachment.peering());
  }

  private EventWriter name(String name) throws IOException {
    Integer known = names.putIfAbsent(name, names.size());
    if (known == null) {
      out.packString(name);
    } else {
      out.packInt(known);
    }
    return this;
  }

  private EventWriter choice(Enum<?> value) throws IOException {
    return numbers(value.ordinal());
  }

  private EventWriter flag(boolean value) throws IOException {
    out.packBoolean(value);
    return this;
  }

  private EventWriter numbers(long... values) throws IOException {
    for (long value : values) {
      out.packLong(value);
    }
    return this;
  }
}
