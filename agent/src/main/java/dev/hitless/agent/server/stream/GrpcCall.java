package dev.hitless.agent.server.stream;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Reports;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code AgentStream.Connect} on a {@link GrpcConnection}. Confined to its loop. The
 * listener is called only from the loop itself, or from {@link #readNext}.
 */
final class GrpcCall {
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** A byte that says whether the message is compressed, and its length. */
  private static final int PREFIX_BYTES = 5;

  /** A larger buffer is given up once it is empty. */
  private static final int KEPT_BYTES = 1 << 10;

  interface Listener {
    /** The server's certificate is known, and messages may be sent. */
    void onReady();

    /** One for each {@link #readNext}. */
    void onMessage(Orders message);

    /** After the messages that came before the end, unless this side has ended it. */
    void onClose(Status status);
  }

  private final GrpcConnection connection;
  private final Map<String, byte[]> binaryHeaders;
  private final Listener listener;

  /** What waits for room in a window. */
  private final Queue<byte[]> unsent = new ArrayDeque<>();

  private int sentOfFirst;
  private long sendWindow;

  /** What has come and is not yet handed on lies from {@link #start} to {@link #end}. */
  private byte[] unread = new byte[KEPT_BYTES];

  private int start;
  private int end;
  private int unreturnedBytes;
  private int id;
  private boolean wantsMessage;
  private boolean isHandingOn;
  private @Nullable Status status;
  private boolean isClosed;

  GrpcCall(GrpcConnection connection, Map<String, byte[]> binaryHeaders, Listener listener) {
    this.connection = connection;
    this.binaryHeaders = binaryHeaders;
    this.listener = listener;
    connection.add(this);
  }

  /** Whether a message would leave at once. */
  boolean isReady() {
    return id != 0 && status == null && unsent.isEmpty() && connection.isWritable();
  }

  /** The caller bounds what waits, by {@link #isReady}. */
  void send(Reports message) {
    if (status != null) {
      return;
    }
    int length = message.getSerializedSize();
    byte[] bytes = new byte[PREFIX_BYTES + length];
    ByteBuffer.wrap(bytes).putInt(1, length);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, PREFIX_BYTES, length));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    unsent.add(bytes);
    sendWhatFits();
  }

  private void sendWhatFits() {
    while (!unsent.isEmpty()) {
      byte[] first = unsent.element();
      int sent = connection.sendSome(id, first, sentOfFirst, sendWindow);
      if (sent == 0) {
        return;
      }
      sendWindow -= sent;
      sentOfFirst += sent;
      if (sentOfFirst == first.length) {
        unsent.remove();
        sentOfFirst = 0;
      }
    }
  }

  /** Until this is called, the server can send only a window ahead. */
  void readNext() {
    wantsMessage = true;
    handOn();
  }

  void cancel(Status why) {
    dropUnread();
    onEnd(why);
  }

  void dropUnread() {
    start = end;
  }

  /** 0 until it has begun. */
  int id() {
    return id;
  }

  Http2Headers headers() {
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("https")
            .path("/" + AgentStreamGrpc.SERVICE_NAME + "/Connect")
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    binaryHeaders.forEach(
        (name, value) -> headers.add(name, Base64.getEncoder().encodeToString(value)));
    return headers;
  }

  void onBegun(int given, int window) {
    id = given;
    connection.loop().execute(this::tellIfReady);
    onWindowUpdate(window);
  }

  private void tellIfReady() {
    if (status == null) {
      listener.onReady();
    }
  }

  void onWindowUpdate(int bytes) {
    sendWindow += bytes;
    sendWhatFits();
  }

  /**
   * @param windowBytes what the frame takes of the window, with its padding
   */
  void onData(ByteBuf data, int windowBytes) {
    unreturnedBytes += windowBytes;
    if (unreturnedBytes > GrpcConnection.WINDOW_BYTES) {
      cancel(Status.INTERNAL.withDescription("it sends more than its window"));
      return;
    }
    int length = data.readableBytes();
    if (end + length > unread.length) {
      int kept = end - start;
      unread = Arrays.copyOfRange(unread, start, start + Math.max(2 * kept, kept + length));
      start = 0;
      end = kept;
    }
    data.readBytes(unread, end, length);
    end += length;
    handOn();
  }

  private void handOn() {
    if (isHandingOn) {
      return;
    }
    isHandingOn = true;
    try {
      while (wantsMessage && hasMessage()) {
        int length = nextLength();
        Orders message = Orders.parser().parseFrom(unread, start + PREFIX_BYTES, length);
        start += PREFIX_BYTES + length;
        wantsMessage = false;
        listener.onMessage(message);
      }
    } catch (InvalidProtocolBufferException | RuntimeException senseless) {
      cancel(Status.INTERNAL.withDescription("a message can't be read").withCause(senseless));
    } finally {
      isHandingOn = false;
    }
    if (start == end) {
      unread = unread.length == KEPT_BYTES ? unread : new byte[KEPT_BYTES];
      start = 0;
      end = 0;
    }
    if (status == null) {
      returnWindow();
    } else {
      connection.loop().execute(this::closeIfRead);
    }
  }

  private boolean hasMessage() throws InvalidProtocolBufferException {
    if (end - start < PREFIX_BYTES) {
      return false;
    }
    int length = nextLength();
    if (unread[start] != 0 || length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new InvalidProtocolBufferException("it is compressed, or too large");
    }
    return end - start - PREFIX_BYTES >= length;
  }

  private int nextLength() {
    return ByteBuffer.wrap(unread).getInt(start + 1);
  }

  /** The part of a message that is awaited takes none, or one larger than it could never come. */
  private void returnWindow() {
    int free = unreturnedBytes - (wantsMessage ? 0 : end - start);
    if (free >= GrpcConnection.WINDOW_BYTES / 2) {
      connection.widenWindow(id, free);
      unreturnedBytes -= free;
    }
  }

  void onTrailers(Http2Headers trailers) {
    Status told = Status.fromCodeValue(trailers.getInt("grpc-status", -1));
    onEnd(told.withDescription(decoded(trailers.get("grpc-message", "").toString())));
  }

  private static String decoded(String percentEncoded) {
    try {
      return URLDecoder.decode(percentEncoded.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      return percentEncoded;
    }
  }

  void onEnd(Status why) {
    if (status == null) {
      status = why;
      unsent.clear();
      connection.remove(this, true);
    }
    connection.loop().execute(this::closeIfRead);
  }

  private void closeIfRead() {
    if (status != null && !isClosed && (wantsMessage || start == end)) {
      isClosed = true;
      dropUnread();
      listener.onClose(status);
    }
  }
}
