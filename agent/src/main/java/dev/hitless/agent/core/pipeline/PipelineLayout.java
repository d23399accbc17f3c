package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FragmentMode;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.GuardSpecs;
import java.util.List;

/**
 * Where everything lies on a switch: the tables, and the bits of tag, metadata and cookie.
 *
 * <pre>
 * Ethernet destination   02:00, then the tenant's number     written at the edge, and
 * Ethernet source        the series, then the version        replaced on delivery
 *          0-30          the version
 *          32-39, 42-47  the series' low bits, around the two that make an address local and unicast
 *          31            on a link, the {@link OpenerBit}
 * metadata  0-31         one bit: the generation that this packet sees
 * metadata 32-63         the row's version, on the way from VERSIONS to FLOOR
 * metadata 32-47         the output port, from RULES on
 * reg2, 3-6, 7-10        in RULES: the stage, the source's groups and the destination's
 * reg11, 12              the {@link TrackerFlags}, and the tracker's zone
 * cookie    0-31         the tenant's number; 0 for a fixture
 * cookie   32-63         in VERSIONS, half of the digest of the row's slice
 * cookie   32-37         in RULES on Open vSwitch, one of the {@link CookiePages}
 * </pre>
 */
public final class PipelineLayout {
  /** Lets in the tagged frames of link ports, and sends all others to {@link #ATTACHMENTS}. */
  public static final int PORTS = 0;

  /** Port and VLAN give the tenant. */
  public static final int ATTACHMENTS = 1;

  /**
   * The tenant gives the version. A flip changes one entry here. The {@link GuardEntries} lie above
   * those.
   */
  public static final int STAMPS = 2;

  /** Tenant and stamp give the generation. */
  public static final int VERSIONS = 3;

  /** Drops a packet that is older than the row which it took, if that serves several versions. */
  public static final int FLOOR = 4;

  /** Exactly one entry for each distinct live rule. */
  public static final int RULES = 5;

  /** Replaces the tag with addresses that a host accepts. */
  public static final int DELIVERY = 6;

  /**
   * Sends a packet over a link, if that is open; or back where it came from, which a plain output
   * refuses to do.
   */
  public static final int EGRESS = 7;

  /** The tables after these are not the agent's, and it never writes to them. */
  public static final int TABLE_COUNT = 8;

  /** The tables that grow with the tenants, and that a switch's capacity bounds. */
  public static final List<Integer> TENANT_TABLES =
      List.of(ATTACHMENTS, STAMPS, VERSIONS, RULES, DELIVERY);

  /**
   * In this mode a first fragment is matched by its ports. A switch forgets it when it restarts.
   */
  public static final FragmentMode FRAGMENT_MODE = FragmentMode.NX_MATCH;

  public static final long TENANT_COOKIE_MASK = 0xffff_ffffL;

  /** The source address of every delivered frame. */
  public static final long GATEWAY_ADDRESS = 0x0200_0000_0001L;

  /** The destination of a frame delivered to an attachment that names no address. */
  static final long BROADCAST_ADDRESS = 0xffff_ffff_ffffL;

  static final int VERSION_BITS = 32;
  static final long VERSION_MASK = 0xffff_ffffL;

  /** The bits of the source address that all the stamps of one series have in common. */
  static final long SERIES_MASK = 0xffff_ffff_ffffL >>> Stamp.SERIES_BITS << Stamp.SERIES_BITS;

  static final long PORT_MASK = 0xffffL << 32;
  private static final long TAG_PREFIX = 0x0200L << 32;

  /** Whatever a switch's capacity, it needs the floor, and an entry for each port that it has. */
  private static final int FIXTURE_ROOM = 65_536;

  private PipelineLayout() {}

  /** The most entries that a table may hold on a switch of that capacity. */
  public static int limit(int table, int capacity) {
    if (table == STAMPS) {
      return Math.clamp((long) capacity + GuardSpecs.MAX_ENTRIES + 2, 0, Integer.MAX_VALUE);
    } else if (table == EGRESS) {
      // No attachment has twice as many entries there as the capacity counts for it.
      return Math.clamp(2L * capacity + FIXTURE_ROOM, 0, Integer.MAX_VALUE);
    }
    return TENANT_TABLES.contains(table) ? capacity : FIXTURE_ROOM;
  }

  /** The tenant that a cookie names; not positive if it names none. */
  public static int tenantOf(long cookie) {
    return (int) cookie;
  }

  /** The tenant whose tag a match asks for; 0 if none. */
  public static int tenantMatchedBy(FlowMatch match) {
    return numberIn(match.value(Field.ETH_DST));
  }

  /** The version that an entry of the stamps table writes into packets. */
  public static int versionStampedBy(Flow stamp) {
    return numberIn(ActionValues.field(stamp, Field.ETH_SRC, 0));
  }

  static long source(Stamp stamp) {
    long series = stamp.series().value();
    return tag(stamp.version().value()) | (series & 0xff) << 32 | (series >>> 8 & 0x3f) << 42;
  }

  static Stamp stampIn(long source) {
    int version = numberIn(source);
    int low = (int) (source >>> 32 & 0xff | (source >>> 42 & 0x3f) << 8);
    int high = version >>> Stamp.SERIES_BITS << Stamp.SERIES_BITS;
    return new Stamp(new Version(version), new Version(high | low));
  }

  static long cookie(TenantNumber tenant) {
    return tenant.value();
  }

  static long rowCookie(TenantNumber tenant, int label) {
    return (long) label << 32 | tenant.value();
  }

  static int labelIn(long rowCookie) {
    return (int) (rowCookie >>> 32);
  }

  static FlowMatch packetsOf(TenantNumber tenant) {
    return FlowMatch.ANY.with(Field.ETH_DST, tag(tenant.value()));
  }

  static long tag(int number) {
    return TAG_PREFIX | Integer.toUnsignedLong(number);
  }

  static int numberIn(long tag) {
    return (int) tag;
  }

  /** An entry matches when the bits of all generations that lack it are clear. */
  static long generationMetadata(int bits) {
    return Integer.toUnsignedLong(bits);
  }

  static int generationsIn(long metadata) {
    return (int) metadata;
  }

  static long floorMetadata(int version) {
    return (long) version << 32;
  }

  static int floorIn(long metadata) {
    return (int) (metadata >>> 32);
  }

  static long portMetadata(int port) {
    return (long) port << 32;
  }

  static int portIn(long metadata) {
    return (int) ((metadata & PORT_MASK) >>> 32);
  }

  static long vlanField(int vlan) {
    return Field.VLAN_PRESENT | vlan;
  }

  static int vlanIn(long field) {
    return (int) field & ~Field.VLAN_PRESENT;
  }
}
