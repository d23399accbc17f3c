package dev.hitless.lab.dataplane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.hitless.checker.model.Fabric.Port;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.openflow.frame.Ending;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.frame.WallClock;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.openflow.plane.PlaneListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Plays the hosts at every edge port of Open vSwitches, and sees only the probes that arrive. */
final class OvsTap implements Tap {
  private static final int LENGTH_BYTES = 2;
  private static final int LONGEST_FRAME = 0xffff;
  private static final int RETRY_MS = 20;

  private final Map<Port, Endpoint> sockets = new HashMap<>();
  private final Map<Port, Channel> channels = new ConcurrentHashMap<>();
  private final PlaneListener listener;
  private volatile boolean closed;

  OvsTap(LabFile lab, PlaneListener listener) {
    this.listener = listener;
    for (LabFile.Switch one : lab.switches()) {
      Path folder = ((Endpoint.Unix) Endpoint.parse(one.frames())).path();
      one.edgePorts().forEach(n -> sockets.put(new Port(one.id(), n), PrivateOvs.port(folder, n)));
    }
    sockets.forEach(this::open);
  }

  @Override
  public boolean send(String switchId, int port, byte[] frame) {
    Channel channel = channels.get(new Port(switchId, port));
    if (channel == null || !channel.isWritable()) {
      return false;
    }
    channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
    return true;
  }

  @Override
  public void awaitListening(Collection<String> switchIds) {
    List<Port> ports =
        sockets.keySet().stream().filter(port -> switchIds.contains(port.switchId())).toList();
    Waiting.require(
        Duration.ofMinutes(2),
        () -> channels.keySet().containsAll(ports),
        () -> "not every edge port of " + switchIds + " can be reached");
  }

  @Override
  public void close() {
    closed = true;
    channels.values().forEach(Channel::close);
  }

  private void open(Port port, Endpoint socket) {
    socket
        .connect(
            Loops.SHARED,
            channel ->
                channel
                    .pipeline()
                    .addLast(
                        new LengthFieldBasedFrameDecoder(
                            LONGEST_FRAME, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
                        new LengthFieldPrepender(LENGTH_BYTES),
                        new Host(port)))
        .whenComplete(
            (channel, refused) -> {
              if (refused != null) {
                openLater(port, socket);
              } else {
                channels.put(port, channel);
                channel.closeFuture().addListener(_ -> openLater(port, socket));
              }
            });
  }

  private void openLater(Port port, Endpoint socket) {
    channels.remove(port);
    if (!closed) {
      Loops.SHARED.schedule(() -> open(port, socket), RETRY_MS, MILLISECONDS);
    }
  }

  private final class Host extends SimpleChannelInboundHandler<ByteBuf> {
    private final Port port;

    Host(Port port) {
      this.port = port;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      byte[] frame = ByteBufUtil.getBytes(bytes);
      long now = WallClock.nanos();
      Probe.idOf(frame)
          .ifPresent(
              id ->
                  listener.onTrace(
                      new Trace(
                          id,
                          List.of(),
                          Ending.LEFT,
                          port.switchId(),
                          port.number(),
                          0,
                          now,
                          frame)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
      context.close();
    }
  }
}
