package dev.hitless.agent.core.hosts;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.policy.Attachment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * What hosts may have been told, and their attachments no longer have (RFC 9096). It is read from
 * the versions that have been stamped and are still live, so a new agent finishes what the last one
 * had just begun to withdraw.
 */
final class Withdrawals {
  /** A withdrawal is repeated in this many seconds' advertisements, since one may be lost. */
  static final int REPEATED_SECONDS = 3 * DhcpServer.RENEWAL_SECONDS;

  /** The newest are kept. With the present ones, they fit into an advertisement. */
  static final int MAX_PER_HOST = 20;

  private static final class Host {
    /** Each with the time until which it is remembered. */
    final SequencedMap<Announcement, Long> told = new LinkedHashMap<>();

    List<Announcement> withdrawn = List.of();

    /** A running host asks for no advertisement, and so must be told of a further address. */
    boolean hasNewAddress;
  }

  private final InstalledTables tables;

  /** By an attachment's place and Ethernet address. */
  private final Map<Attachment, Host> hosts = new LinkedHashMap<>();

  Withdrawals(InstalledTables tables) {
    this.tables = tables;
  }

  /**
   * Returns the attachments whose hosts have lost something or gained an address since the last
   * call.
   */
  List<Attachment> update(long nowMs) {
    tables.stampedIpv6().forEach(at -> note(at, nowMs + REPEATED_SECONDS * 1_000L));
    hosts.values().forEach(host -> host.told.values().removeIf(until -> until <= nowMs));
    hosts
        .entrySet()
        .removeIf(each -> each.getValue().told.isEmpty() || find(each.getKey()).isEmpty());
    var due = new ArrayList<Attachment>();
    hosts.forEach(
        (key, host) -> {
          Attachment at = find(key).orElseThrow();
          var lost = new ArrayList<>(host.told.keySet());
          lost.removeAll(Announcement.of(at));
          if (host.hasNewAddress || !host.withdrawn.containsAll(lost)) {
            due.add(at);
          }
          host.withdrawn = lost;
          host.hasNewAddress = false;
        });
    return due;
  }

  /** The attachments whose hosts are or were told anything, as they are now. */
  List<Attachment> attachments() {
    return hosts.keySet().stream().flatMap(key -> find(key).stream()).toList();
  }

  /** As of the last update. */
  List<Announcement> of(Attachment at) {
    Host host = hosts.get(keyOf(at));
    List<Announcement> present = Announcement.of(at);
    return host == null
        ? List.of()
        : host.withdrawn.stream().filter(each -> !present.contains(each)).toList();
  }

  private void note(Attachment at, long untilMs) {
    boolean isKnown = hosts.containsKey(keyOf(at));
    for (Announcement each : Announcement.of(at)) {
      Host host = hosts.computeIfAbsent(keyOf(at), _ -> new Host());
      host.hasNewAddress |=
          isKnown && each instanceof Announcement.OwnAddress && !host.told.containsKey(each);
      host.told.putLast(each, untilMs);
      if (host.told.size() > MAX_PER_HOST) {
        host.told.pollFirstEntry();
      }
    }
  }

  /** Another host at that place has been told nothing. */
  private Optional<Attachment> find(Attachment key) {
    return tables.admittingAt(key).filter(at -> at.mac() == key.mac());
  }

  private static Attachment keyOf(Attachment at) {
    return new Attachment(at.port(), at.vlan(), at.mac());
  }
}
