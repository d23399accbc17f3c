package dev.hitless.agent.server.device;

import dev.hitless.agent.core.Effect;
import dev.hitless.openflow.flow.BfdAddresses;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps BFD on at the interfaces of links. Open vSwitch runs it by itself, so it goes on without an
 * agent. An interface whose {@code bfd:enable} an operator has set keeps its settings, but is told
 * which packets are its own like any other.
 */
final class BfdSessions {
  private static final Logger log = LoggerFactory.getLogger(BfdSessions.class);
  static final String COLUMN = "bfd";
  private static final String MARK = "set-by-hitless";

  /** A link is dead once three packets are missed. */
  private static final Map<String, String> SETTINGS =
      Map.of("enable", "true", "min_rx", "20", "min_tx", "20", MARK, "true");

  /** Without it, a session takes every packet for UDP port 3784, also a tenant's. */
  static final String OWN_PACKETS = "bfd_remote_dst_mac";

  /** Marks a link that can't have that key, since its packets have an address of their own. */
  static final String LINK = "link-of-hitless";

  /**
   * Tells hitless-steer that it may readdress the packets of a session with an address of its own.
   */
  private static final String MAY_TURN = "turned-by-hitless";

  private static final String SENDS_TO = "bfd_local_dst_mac";
  private static final String USUAL_DESTINATION = textOf(BfdAddresses.USUAL);
  private static final String FAR_TABLES = textOf(BfdAddresses.SENT);

  private final BridgeInterfaces interfaces;
  private volatile Effect.@Nullable RunBfd wanted;
  private volatile boolean keepsTicks;

  BfdSessions(BridgeInterfaces interfaces) {
    this.interfaces = interfaces;
  }

  void run(Effect.RunBfd plan) {
    wanted = plan;
    onInterfacesChanged();
  }

  void runTicks() {
    keepsTicks = true;
    onInterfacesChanged();
  }

  void onInterfacesChanged() {
    if (wanted != null) {
      Thread.startVirtualThread(this::update);
    }
    if (keepsTicks) {
      Thread.startVirtualThread(this::keepTicks);
    }
  }

  private synchronized void keepTicks() {
    try {
      new TickPorts(interfaces).keep();
    } catch (IOException e) {
      log.warn(
          "{} can't add the ports for its ticks, so a cable that is moved while its agent is down"
              + " goes on carrying packets: {}",
          interfaces.id(),
          e.getMessage());
    }
  }

  private synchronized void update() {
    Effect.RunBfd plan = Objects.requireNonNull(wanted);
    try {
      var changes = new ArrayList<Map<String, ?>>();
      for (Ovsdb.Row row : interfaces.rows(List.of("name", "ofport", "type", COLUMN))) {
        int number = row.optional("ofport").map(Integer::valueOf).orElse(0);
        List<List<?>> mutations =
            needsOurAddresses(row, number, plan)
                ? readdressing()
                : mutationsFor(row.map(COLUMN), number, plan);
        if (!mutations.isEmpty()) {
          changes.add(Ovsdb.mutate("Interface", Ovsdb.named(row.text("name")), mutations));
        }
      }
      if (!changes.isEmpty()) {
        interfaces.database().transact(changes);
      }
    } catch (IOException e) {
      log.warn(
          "{} can't set up BFD, and may be slow to see a link fail: {}",
          interfaces.id(),
          e.getMessage());
    }
  }

  /** A patch port's are those of an adoption, whose gate readdresses the packets instead. */
  private static boolean needsOurAddresses(Ovsdb.Row row, int number, Effect.RunBfd plan) {
    Map<String, String> has = row.map(COLUMN);
    return plan.readdresses()
        && plan.turned().contains(number)
        && !row.text("type").equals("patch")
        && !(has.getOrDefault(SENDS_TO, FAR_TABLES).equals(FAR_TABLES)
            && has.getOrDefault(OWN_PACKETS, USUAL_DESTINATION).equals(USUAL_DESTINATION));
  }

  private static List<List<?>> readdressing() {
    return List.of(
        Ovsdb.delete(COLUMN, SENDS_TO),
        Ovsdb.delete(COLUMN, OWN_PACKETS),
        Ovsdb.insert(COLUMN, SENDS_TO, FAR_TABLES),
        Ovsdb.insert(COLUMN, OWN_PACKETS, USUAL_DESTINATION));
  }

  private static List<List<?>> mutationsFor(
      Map<String, String> has, int number, Effect.RunBfd plan) {
    var mutations = new ArrayList<List<?>>();
    if (plan.links().contains(number)) {
      if (!has.containsKey(OWN_PACKETS) && !has.containsKey(SENDS_TO)) {
        mutations.add(Ovsdb.insert(COLUMN, OWN_PACKETS, USUAL_DESTINATION));
      }
      if (plan.hasRoutes() && !has.containsKey("enable")) {
        SETTINGS.forEach((key, value) -> mutations.add(Ovsdb.insert(COLUMN, key, value)));
      }
    } else if (has.containsKey(MARK)) {
      SETTINGS.forEach((key, value) -> mutations.add(Ovsdb.delete(COLUMN, Ovsdb.pair(key, value))));
      mutations.add(Ovsdb.delete(COLUMN, Ovsdb.pair(OWN_PACKETS, USUAL_DESTINATION)));
    } else if (USUAL_DESTINATION.equals(has.get(OWN_PACKETS)) && !has.containsKey("enable")) {
      // ServedPorts would go on taking it for a link.
      mutations.add(Ovsdb.delete(COLUMN, Ovsdb.pair(OWN_PACKETS, USUAL_DESTINATION)));
    }
    boolean needsMark =
        plan.links().contains(number) && has.containsKey(SENDS_TO) && !has.containsKey(OWN_PACKETS);
    if (needsMark != has.containsKey(LINK)) {
      mutations.add(needsMark ? Ovsdb.insert(COLUMN, LINK, "true") : Ovsdb.delete(COLUMN, LINK));
    }
    boolean isAgreed = plan.turned().contains(number);
    boolean isOver = plan.direct() || !plan.links().contains(number);
    if (isAgreed && !has.containsKey(SENDS_TO)) {
      mutations.add(Ovsdb.insert(COLUMN, SENDS_TO, FAR_TABLES));
    } else if (FAR_TABLES.equals(has.get(SENDS_TO)) && isOver) {
      mutations.add(Ovsdb.delete(COLUMN, Ovsdb.pair(SENDS_TO, FAR_TABLES)));
    }
    if (isAgreed
        && !has.getOrDefault(SENDS_TO, FAR_TABLES).equals(FAR_TABLES)
        && !has.containsKey(MAY_TURN)) {
      mutations.add(Ovsdb.insert(COLUMN, MAY_TURN, "true"));
    } else if (has.containsKey(MAY_TURN) && isOver) {
      mutations.add(Ovsdb.delete(COLUMN, MAY_TURN));
    }
    return mutations;
  }

  private static String textOf(long address) {
    HexFormat hex = HexFormat.of();
    return hex.withDelimiter(":").formatHex(hex.parseHex(hex.toHexDigits(address, 12)));
  }
}
