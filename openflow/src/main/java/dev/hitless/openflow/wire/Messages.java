package dev.hitless.openflow.wire;

import dev.hitless.openflow.flow.OpenFlowError;
import io.netty.buffer.ByteBuf;
import java.util.function.Function;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.ver14.OFFactoryVer14;

/** The header that every message starts with. A "message" is a buffer that holds exactly one. */
public final class Messages {
  public static final OFFactory FACTORY = OFFactoryVer14.INSTANCE;

  public static final int VERSION = 5;
  public static final int HEADER_BYTES = 8;
  public static final int MAX_BYTES = 0xffff;

  public static final int HELLO = 0;
  public static final int ERROR = 1;
  public static final int ECHO_REQUEST = 2;
  public static final int ECHO_REPLY = 3;
  public static final int EXPERIMENTER = 4;
  public static final int FEATURES_REQUEST = 5;
  public static final int GET_CONFIG_REQUEST = 7;
  public static final int GET_CONFIG_REPLY = 8;
  public static final int SET_CONFIG = 9;
  public static final int PACKET_IN = 10;
  public static final int PORT_STATUS = 12;
  public static final int PACKET_OUT = 13;
  public static final int FLOW_MOD = 14;
  public static final int MULTIPART_REQUEST = 18;
  public static final int MULTIPART_REPLY = 19;
  public static final int BARRIER_REQUEST = 20;
  public static final int BARRIER_REPLY = 21;
  public static final int ROLE_REQUEST = 24;
  public static final int METER_MOD = 29;
  public static final int ROLE_STATUS = 30;
  public static final int BUNDLE_CONTROL = 33;
  public static final int BUNDLE_ADD = 34;

  private static final int QUOTED_BYTES = 64;
  private static final int VERSION_BITMAP = 1;

  private Messages() {}

  public static int version(ByteBuf message) {
    return message.getUnsignedByte(0);
  }

  public static int type(ByteBuf message) {
    return message.getUnsignedByte(1);
  }

  public static int xid(ByteBuf message) {
    return message.getInt(4);
  }

  /** Parses a control message, which the caller knows by its type to be of the given class. */
  public static <M extends OFMessage> M parse(ByteBuf message, Class<M> expected) {
    try {
      OFMessage parsed = FACTORY.getReader().readFrom(message.readerIndex(0));
      OpenFlowError.BAD_LENGTH.unless(expected.isInstance(parsed));
      return expected.cast(parsed);
    } catch (OFParseError | RuntimeException malformed) {
      throw OpenFlowError.BAD_LENGTH.exception();
    }
  }

  /** Runs one of this package's readers, and refuses a message that ends too soon for it. */
  public static <T> T read(ByteBuf message, Function<ByteBuf, T> reader) {
    try {
      return reader.apply(message);
    } catch (IndexOutOfBoundsException cutShort) {
      throw OpenFlowError.BAD_LENGTH.exception();
    }
  }

  public static void writeHello(ByteBuf out) {
    int start = begin(out, HELLO, 0);
    out.writeShort(VERSION_BITMAP).writeShort(8).writeInt(1 << VERSION);
    Structures.end(out, start);
  }

  /** Whether the first message from a peer, of whatever version, is a hello that offers ours. */
  public static boolean offersOurVersion(ByteBuf hello) {
    boolean listsVersions =
        hello.readableBytes() >= HEADER_BYTES + 8 && hello.getShort(HEADER_BYTES) == VERSION_BITMAP;
    return type(hello) == HELLO
        && (listsVersions
            ? (hello.getInt(HEADER_BYTES + 4) & 1 << VERSION) != 0
            : version(hello) >= VERSION);
  }

  /** Writes an error that quotes the start of the message that caused it. */
  public static void writeError(ByteBuf out, OpenFlowError error, ByteBuf cause) {
    int start = begin(out, ERROR, xid(cause));
    out.writeShort(error.type()).writeShort(error.code());
    out.writeBytes(cause, 0, Math.min(cause.writerIndex(), QUOTED_BYTES));
    Structures.end(out, start);
  }

  public static OpenFlowError readError(ByteBuf message) {
    return new OpenFlowError(
        message.getUnsignedShort(HEADER_BYTES), message.getUnsignedShort(HEADER_BYTES + 2));
  }

  static int begin(ByteBuf out, int type, int xid) {
    int start = Structures.begin(out, VERSION << 8 | type);
    out.writeInt(xid);
    return start;
  }
}
