package dev.hitless.agent.server.stream;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection that carries {@link GrpcCall}s. Netty reads and writes HTTP/2's frames, and
 * this keeps the windows. gRPC's own client does the same through many more layers, which cost an
 * agent more than its writes did. Confined to its loop. See
 * journal/decisions/a-thin-grpc-client.md.
 */
final class GrpcConnection extends ByteToMessageDecoder {
  /** Of each call, and of the connection. */
  static final int WINDOW_BYTES = 4 << 20;

  /** A server that asks for more acknowledgements than this, and reads none, is cut off. */
  private static final int MAX_UNREAD_ACKNOWLEDGEMENTS = 10_000;

  private static final Status GOING_AWAY =
      Status.UNAVAILABLE.withDescription("it takes no more streams");

  private static final Http2Flags NO_FLAGS = new Http2Flags();

  private final EventLoop loop;
  private final String authority;
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
  private final DefaultHttp2FrameWriter writer = new DefaultHttp2FrameWriter();
  private final Frames frames = new Frames();
  private final Runnable flush = this::flush;

  /** Those that have not ended. They wait here, with no id, for the server's settings. */
  private final List<GrpcCall> calls = new ArrayList<>();

  private @Nullable Channel channel;
  private @Nullable ChannelHandlerContext context;
  private @Nullable SSLSession session;
  private @Nullable Status failure;
  private boolean hasSettings;
  private boolean isGoingAway;
  private boolean willFlush;
  private int nextCallId = 1;
  private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int firstCallWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int unreturnedBytes;
  private int unreadAcknowledgements;

  private GrpcConnection(EventLoop loop, InetSocketAddress address) {
    this.loop = loop;
    authority = NetUtil.toSocketAddressString(address);
  }

  /** If it fails, so do its calls. */
  static GrpcConnection open(
      Bootstrap dialer, EventLoop loop, SslContext tls, InetSocketAddress address) {
    var connection = new GrpcConnection(loop, address);
    var attempt =
        dialer
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SslHandler secure =
                        tls.newHandler(channel.alloc(), address.getHostString(), address.getPort());
                    channel.pipeline().addLast(secure, connection);
                  }
                })
            .connect(address);
    connection.channel = attempt.channel().isRegistered() ? attempt.channel() : null;
    attempt.addListener(
        _ -> {
          if (!attempt.isSuccess()) {
            Runnable failing = () -> connection.fail(statusOf(attempt.cause()));
            // If no socket could be made, this is another thread.
            (loop.inEventLoop() ? MoreExecutors.directExecutor() : loop).execute(failing);
          }
        });
    return connection;
  }

  EventLoop loop() {
    return loop;
  }

  /** Once a call is ready. */
  SSLSession session() {
    return Objects.requireNonNull(session);
  }

  /** Whether a call would be ready at once. */
  boolean takesCalls() {
    return hasSettings && !isGoingAway && failure == null;
  }

  /** Ends its calls, whose listeners hear of that later. */
  void close() {
    calls.forEach(GrpcCall::dropUnread);
    fail(Status.UNAVAILABLE.withDescription("the agent has closed the connection"));
  }

  void add(GrpcCall call) {
    if (failure != null || isGoingAway) {
      call.onEnd(failure == null ? GOING_AWAY : failure);
      return;
    }
    calls.add(call);
    if (hasSettings) {
      begin(call);
    }
  }

  private void begin(GrpcCall call) {
    int id = nextCallId;
    nextCallId += 2;
    isGoingAway |= nextCallId < 0;
    writer.writeHeaders(
        context(), id, call.headers().authority(authority), 0, false, context().newPromise());
    flushSoon();
    call.onBegun(id, firstCallWindow);
  }

  /** The server is told, unless it has reset that call itself or never heard of it. */
  void remove(GrpcCall call, boolean resets) {
    if (calls.remove(call) && resets && call.id() != 0 && failure == null) {
      writer.writeRstStream(context(), call.id(), Http2Error.CANCEL.code(), context().newPromise());
      flushSoon();
    }
    if (isGoingAway && calls.isEmpty()) {
      close();
    }
  }

  boolean isWritable() {
    return context().channel().isWritable();
  }

  /** Sends as much as one frame and the windows take, and returns how much that was. */
  int sendSome(int callId, byte[] bytes, int from, long callWindow) {
    int length =
        Math.clamp(
            Math.min(callWindow, sendWindow),
            0,
            Math.min(bytes.length - from, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
    if (length > 0) {
      sendWindow -= length;
      ByteBuf frame = context().alloc().ioBuffer(Http2CodecUtil.FRAME_HEADER_LENGTH + length);
      Http2CodecUtil.writeFrameHeader(frame, length, Http2FrameTypes.DATA, NO_FLAGS, callId);
      context().write(frame.writeBytes(bytes, from, length), context().voidPromise());
      flushSoon();
    }
    return length;
  }

  /** Lets the server send so many more bytes, on that call or else, for 0, on the connection. */
  void widenWindow(int callId, int bytes) {
    writer.writeWindowUpdate(context(), callId, bytes, context().newPromise());
    flushSoon();
  }

  /** What one turn of the loop sends shares a TLS record. */
  private void flushSoon() {
    if (!willFlush) {
      willFlush = true;
      loop.execute(flush);
    }
  }

  private void flush() {
    willFlush = false;
    context().flush();
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext own, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || failure != null) {
      return;
    }
    if (!handshake.isSuccess()) {
      fail(statusOf(handshake.cause()));
      return;
    }
    context = own;
    session = own.pipeline().get(SslHandler.class).engine().getSession();
    own.write(Http2CodecUtil.connectionPrefaceBuf());
    writer.writeSettings(
        own,
        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES),
        own.newPromise());
    widenWindow(0, WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
  }

  @Override
  protected void decode(ChannelHandlerContext own, ByteBuf in, List<Object> unused)
      throws Http2Exception {
    if (failure == null) {
      reader.readFrame(own, in, frames);
    } else {
      in.skipBytes(in.readableBytes());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext own, Throwable cause) {
    fail(statusOf(cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext own) throws Exception {
    super.channelInactive(own);
    fail(Status.UNAVAILABLE.withDescription("the connection has closed"));
  }

  private void fail(Status why) {
    if (failure == null) {
      failure = why;
      List.copyOf(calls).forEach(call -> call.onEnd(why));
      if (channel != null) {
        channel.close();
      }
    }
  }

  private static Status statusOf(Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    Status status =
        switch (cause) {
          case SslHandshakeTimeoutException _, SslClosedEngineException _ ->
              Status.UNAVAILABLE.withDescription("io exception");
          case SSLException _ -> Status.UNAVAILABLE.withDescription("ssl exception");
          case IOException _ -> Status.UNAVAILABLE.withDescription("io exception");
          default -> Status.INTERNAL.withDescription("it doesn't speak gRPC as expected");
        };
    return status.withCause(cause);
  }

  /** Frames for a call that has ended may still be on their way, and count only for the window. */
  private final class Frames extends Http2FrameAdapter {
    private @Nullable GrpcCall callOf(int id) {
      for (GrpcCall call : calls) {
        if (call.id() == id) {
          return call;
        }
      }
      return null;
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext own, int id, ByteBuf data, int padding, boolean isLast) {
      int bytes = data.readableBytes() + padding;
      unreturnedBytes += bytes;
      if (unreturnedBytes >= WINDOW_BYTES / 2) {
        widenWindow(0, unreturnedBytes);
        unreturnedBytes = 0;
      }
      if (callOf(id) instanceof GrpcCall call) {
        call.onData(data, bytes);
        if (isLast) {
          call.onEnd(Status.INTERNAL.withDescription("the stream ended with no status"));
        }
      }
      return bytes;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext own, int id, Http2Headers headers, int padding, boolean isLast) {
      if (isLast && callOf(id) instanceof GrpcCall call) {
        call.onTrailers(headers);
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext own,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast) {
      onHeadersRead(own, id, headers, padding, isLast);
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext own, int id, long code) {
      if (callOf(id) instanceof GrpcCall call) {
        remove(call, false);
        Status status = code == Http2Error.CANCEL.code() ? Status.CANCELLED : Status.UNAVAILABLE;
        call.onEnd(status.withDescription("the stream was reset, with code " + code));
      }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext own, Http2Settings settings)
        throws Http2Exception {
      if (settings.headerTableSize() instanceof Long size) {
        writer.configuration().headersConfiguration().maxHeaderTableSize(size);
      }
      int before = firstCallWindow;
      firstCallWindow = Objects.requireNonNullElse(settings.initialWindowSize(), before);
      writer.writeSettingsAck(own, own.newPromise());
      onAcknowledged();
      boolean isFirst = !hasSettings;
      hasSettings = true;
      for (GrpcCall call : List.copyOf(calls)) {
        if (isFirst) {
          begin(call);
        } else {
          call.onWindowUpdate(firstCallWindow - before);
        }
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext own, long data) {
      writer.writePing(own, true, data, own.newPromise());
      onAcknowledged();
    }

    private void onAcknowledged() {
      flushSoon();
      unreadAcknowledgements = isWritable() ? 0 : unreadAcknowledgements + 1;
      if (unreadAcknowledgements > MAX_UNREAD_ACKNOWLEDGEMENTS) {
        fail(Status.RESOURCE_EXHAUSTED.withDescription("it asks, and reads no answers"));
      }
    }

    @Override
    public void onGoAwayRead(ChannelHandlerContext own, int lastId, long code, ByteBuf why) {
      isGoingAway = true;
      for (GrpcCall call : List.copyOf(calls)) {
        if (call.id() == 0 || call.id() > lastId) {
          call.onEnd(GOING_AWAY);
        }
      }
      if (calls.isEmpty()) {
        close();
      }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext own, int id, int bytes) {
      if (id == 0) {
        sendWindow += bytes;
        calls.forEach(call -> call.onWindowUpdate(0));
      } else if (callOf(id) instanceof GrpcCall call) {
        call.onWindowUpdate(bytes);
      }
    }
  }
}
