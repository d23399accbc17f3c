package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.ChooseLive;
import dev.hitless.openflow.flow.FlowAction.SampleConnection;
import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The runs of actions by which a port is chosen from a few bits of a connection. */
final class SamplingCodec {
  // The headers of source fields: class, number and bytes. A destination has the next number.
  private static final int ETH_SRC = 2 << 9 | 6;
  private static final int IPV4_SRC = 7 << 9 | 4;
  private static final int IPV6_SRC = 1 << 16 | 19 << 9 | 16;
  private static final int TCP_SRC = 9 << 9 | 2;
  private static final int UDP_SRC = 11 << 9 | 2;
  private static final int SCTP_SRC = 0x8000 << 16 | 17 << 9 | 2;
  private static final int NEXT_NUMBER = 1 << 9;

  private static final int KIND_AT = 8;
  private static final ByteBuf BEFORE_CHOICE = bytesOf(SamplingCodec::writeBeforeChoice);
  private static final ByteBuf AFTER_CHOICE =
      bytesOf(out -> HostActionCodec.stack(out, HostActionCodec.POP, ETH_SRC));
  private static final Map<SampleConnection, ByteBuf> SAMPLES =
      SampleConnection.all().stream()
          .collect(Collectors.toMap(each -> each, each -> bytesOf(out -> write(out, each))));

  private SamplingCodec() {}

  static void write(ByteBuf out, ChooseLive sampled) {
    writeBeforeChoice(out);
    int start = out.writerIndex();
    LoadCodec.write(out, sampled);
    Structures.pad(out, start);
    Structures.end(out, start);
    out.writeBytes(AFTER_CHOICE.duplicate());
  }

  private static void writeBeforeChoice(ByteBuf out) {
    HostActionCodec.stack(out, HostActionCodec.PUSH, ETH_SRC);
    ActionCodec.write(out, new FlowAction.SetField(Field.ETH_SRC, 0));
    ActionCodec.write(
        out,
        new FlowAction.Load(
            Field.METADATA, ChooseLive.OFFSET, ChooseLive.BITS, ChooseLive.SAMPLING_PORT));
    ActionCodec.write(out, new FlowAction.Resubmit(ChooseLive.SAMPLING_TABLE));
  }

  static void write(ByteBuf out, SampleConnection sample) {
    copyPair(out, sample.isIpv6() ? IPV6_SRC : IPV4_SRC, 0, SampleConnection.ADDRESS_BITS, 0);
    if (sample.ipProto() != 0) {
      int source =
          switch (sample.ipProto()) {
            case Field.IP_PROTO_TCP -> TCP_SRC;
            case Field.IP_PROTO_UDP -> UDP_SRC;
            default -> SCTP_SRC;
          };
      copyPair(
          out, source, SampleConnection.FIRST_PORT_BIT, SampleConnection.PORT_BITS, Short.SIZE);
    }
  }

  private static void copyPair(ByteBuf out, int source, int from, int bits, int to) {
    for (int end = 0; end < 2; end++) {
      HostActionCodec.stack(out, HostActionCodec.PUSH, source + end * NEXT_NUMBER, from, bits);
      HostActionCodec.stack(out, HostActionCodec.POP, ETH_SRC, to + end * Byte.SIZE, bits);
    }
  }

  /** Null, with nothing read, unless such a run comes next. */
  static @Nullable FlowAction read(ByteBuf in) {
    if (in.readableBytes() < BEFORE_CHOICE.readableBytes()
        || in.getShort(in.readerIndex() + KIND_AT) != HostActionCodec.PUSH) {
      return null;
    } else if (!skip(BEFORE_CHOICE, in)) {
      // One without ports is the beginning of those with them.
      return SampleConnection.all().reversed().stream()
          .filter(each -> skip(Objects.requireNonNull(SAMPLES.get(each)), in))
          .findFirst()
          .orElse(null);
    }
    ByteBuf action = Structures.next(in, OpenFlowError.BAD_ACTION_LENGTH);
    OpenFlowError.BAD_ACTION.unless(
        action.readInt() >>> 16 == ActionCodec.EXTENSION
            && action.readInt() == ActionCodec.NICIRA
            && action.isReadable()
            && action.readShort() == LoadCodec.BUNDLE_LOAD
            && skip(AFTER_CHOICE, in));
    return LoadCodec.readChoice(action, true);
  }

  private static boolean skip(ByteBuf expected, ByteBuf in) {
    int length = expected.readableBytes();
    boolean isNext =
        in.readableBytes() >= length
            && ByteBufUtil.equals(expected, 0, in, in.readerIndex(), length);
    in.skipBytes(isNext ? length : 0);
    return isNext;
  }

  private static ByteBuf bytesOf(Consumer<ByteBuf> writer) {
    ByteBuf bytes = Unpooled.buffer();
    writer.accept(bytes);
    return bytes;
  }
}
