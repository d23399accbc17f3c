package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.frame.AddressRange;
import dev.hitless.openflow.frame.Ipv6Address;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Open vSwitch's extension that makes its connection tracker forget one zone, and the built-in
 * switch's own, which names some addresses of that zone.
 */
public final class ZoneFlushCodec {
  /** So many fit into one message. */
  public static final int MAX_RANGES = 1_000;

  private static final long NICIRA_FLUSH_ZONE = 0x2320L << 32 | 29;

  /** Its number is taken from the end of the range, of which Open vSwitch uses the start. */
  private static final long FLUSH_RANGES = 0x2320L << 32 | 0xffff_ff00L;

  private static final int ZONE_AT = Messages.HEADER_BYTES + Long.BYTES + 6;

  /** Without ranges, it is for the whole zone. */
  public record Flush(int zone, List<AddressRange> ranges) {}

  private ZoneFlushCodec() {}

  public static void write(ByteBuf out, int xid, Flush flush) {
    int start = Messages.begin(out, Messages.EXPERIMENTER, xid);
    out.writeLong(flush.ranges.isEmpty() ? NICIRA_FLUSH_ZONE : FLUSH_RANGES);
    out.writeZero(6).writeShort(flush.zone);
    for (AddressRange range : flush.ranges) {
      out.writeLong(range.isIpv6() ? 1 : 0);
      out.writeBytes(range.first().toBytes()).writeBytes(range.last().toBytes());
    }
    Structures.end(out, start);
  }

  /** Refuses every other extension. */
  public static Flush read(ByteBuf message) {
    long kind = message.getLong(Messages.HEADER_BYTES);
    OpenFlowError.BAD_EXPERIMENTER.unless(kind == NICIRA_FLUSH_ZONE || kind == FLUSH_RANGES);
    ByteBuf in = message.duplicate().readerIndex(ZONE_AT);
    int zone = in.readUnsignedShort();
    var ranges = new ArrayList<AddressRange>();
    while (kind == FLUSH_RANGES && in.isReadable()) {
      ranges.add(new AddressRange(in.readLong() != 0, address(in), address(in)));
    }
    return new Flush(zone, ranges);
  }

  private static Ipv6Address address(ByteBuf in) {
    return new Ipv6Address(in.readLong(), in.readLong());
  }
}
