package dev.hitless.openflow.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFMeterStatsReply;

/** Meters of one band, which drops the packets beyond its rate. */
public final class MeterCodec {
  private static final int ADD = 0;
  private static final int DELETE = 2;
  private static final int PACKETS_AND_BURST = 2 | 4;
  private static final int DROP_BAND = 1;
  private static final int STATISTICS = 9;
  private static final int ALL = -1;

  private MeterCodec() {}

  public static void writeAdd(ByteBuf out, int xid, int id, int packetsPerSecond, int burst) {
    int start = Messages.begin(out, Messages.METER_MOD, xid);
    out.writeShort(ADD).writeShort(PACKETS_AND_BURST).writeInt(id);
    int band = Structures.begin(out, DROP_BAND);
    out.writeInt(packetsPerSecond).writeInt(burst).writeInt(0);
    Structures.end(out, band);
    Structures.end(out, start);
  }

  public static void writeDelete(ByteBuf out, int xid, int id) {
    int start = Messages.begin(out, Messages.METER_MOD, xid);
    Structures.end(out.writeShort(DELETE).writeShort(0).writeInt(id), start);
  }

  public static void writeRequest(ByteBuf out, int xid) {
    int start = Multipart.begin(out, Messages.MULTIPART_REQUEST, xid, STATISTICS);
    Structures.end(out.writeInt(ALL).writeInt(0), start);
  }

  /** Of one part of the reply, the meters that no entry uses. */
  public static List<Integer> readUnused(ByteBuf part) {
    return Messages.parse(part, OFMeterStatsReply.class).getEntries().stream()
        .filter(meter -> meter.getFlowCount() == 0)
        .map(meter -> (int) meter.getMeterId())
        .toList();
  }
}
