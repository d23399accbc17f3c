package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.ChooseLive;
import dev.hitless.openflow.flow.FlowAction.Load;
import dev.hitless.openflow.flow.FlowAction.LoadIfLive;
import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;

/** Open vSwitch's actions that write a part of a field. */
final class LoadCodec {
  static final int LOAD = 7;
  static final int BUNDLE_LOAD = 13;

  // The headers of fields: class, number and bytes.
  static final int NXM_IN_PORT = 2;
  private static final int NXM_ETH_DST = 1 << 9 | 6;
  private static final int NXM_ETH_SRC = 2 << 9 | 6;
  private static final int NXM_REG11 = 1 << 16 | 11 << 9 | 4;
  static final int OXM_METADATA = 0x8000 << 16 | 2 << 9 | 8;

  /** The highest random weight, of a hash of addresses and of TCP's, UDP's or SCTP's ports. */
  private static final int HASH_OF_CONNECTION = 1 << 16 | 3;

  private static final int HASH_OF_ETH_SRC = 1 << 16;
  private static final int FIRST_THAT_WORKS = 0;

  private static final int CHOSEN_BITS = ChooseLive.OFFSET << 6 | (ChooseLive.BITS - 1);

  private LoadCodec() {}

  static void write(ByteBuf out, Load load) {
    ActionCodec.beginExtension(out, LOAD).writeShort(load.offset() << 6 | (load.bits() - 1));
    out.writeInt(
        switch (load.field()) {
          case ETH_DST -> NXM_ETH_DST;
          case ETH_SRC -> NXM_ETH_SRC;
          case REG11 -> NXM_REG11;
          default -> OXM_METADATA;
        });
    out.writeLong(load.value());
  }

  static void write(ByteBuf out, ChooseLive choice) {
    int hash = choice.sampled() ? HASH_OF_ETH_SRC : HASH_OF_CONNECTION;
    writeBundleLoad(out, hash, choice.basis(), false, choice.ports());
  }

  static void write(ByteBuf out, LoadIfLive load) {
    writeBundleLoad(out, FIRST_THAT_WORKS, 0, load.intoInPort(), List.of(load.port()));
  }

  private static void writeBundleLoad(
      ByteBuf out, int hash, int basis, boolean intoInPort, List<Integer> ports) {
    ActionCodec.beginExtension(out, BUNDLE_LOAD).writeInt(hash);
    out.writeShort(basis).writeInt(NXM_IN_PORT).writeShort(ports.size());
    out.writeShort(intoInPort ? ChooseLive.BITS - 1 : CHOSEN_BITS);
    out.writeInt(intoInPort ? NXM_IN_PORT : OXM_METADATA).writeInt(0);
    ports.forEach(out::writeShort);
  }

  static FlowAction readBundleLoad(ByteBuf in) {
    if (in.getInt(in.readerIndex()) != FIRST_THAT_WORKS) {
      return readChoice(in, false);
    }
    OpenFlowError.BAD_ACTION.unless(
        in.skipBytes(Integer.BYTES).readShort() == 0
            && in.readInt() == NXM_IN_PORT
            && in.readShort() == 1);
    int bits = in.readShort();
    int field = in.readInt();
    boolean intoInPort = field == NXM_IN_PORT && bits == ChooseLive.BITS - 1;
    OpenFlowError.BAD_ACTION.unless(
        (intoInPort || (field == OXM_METADATA && bits == CHOSEN_BITS)) && in.readInt() == 0);
    return new LoadIfLive(in.readUnsignedShort(), intoInPort);
  }

  static Load readLoad(ByteBuf in) {
    int place = in.readUnsignedShort();
    Field field =
        switch (in.readInt()) {
          case NXM_ETH_DST -> Field.ETH_DST;
          case NXM_ETH_SRC -> Field.ETH_SRC;
          case NXM_REG11 -> Field.REG11;
          case OXM_METADATA -> Field.METADATA;
          default -> throw OpenFlowError.BAD_SET_FIELD.exception();
        };
    try {
      return new Load(field, place >> 6, (place & 63) + 1, in.readLong());
    } catch (IllegalArgumentException _) {
      throw OpenFlowError.BAD_SET_VALUE.exception();
    }
  }

  static ChooseLive readChoice(ByteBuf in, boolean sampled) {
    OpenFlowError.BAD_ACTION.unless(
        in.readInt() == (sampled ? HASH_OF_ETH_SRC : HASH_OF_CONNECTION));
    int basis = in.readUnsignedShort();
    OpenFlowError.BAD_ACTION.unless(in.readInt() == NXM_IN_PORT);
    int count = in.readUnsignedShort();
    OpenFlowError.BAD_ACTION.unless(
        in.readShort() == CHOSEN_BITS && in.readInt() == OXM_METADATA && in.readInt() == 0);
    return new ChooseLive(
        Stream.generate(in::readUnsignedShort).limit(count).toList(), basis, sampled);
  }
}
