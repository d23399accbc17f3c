package dev.hitless.openflow.connection;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;

/** A host that loses power closes nothing, so a quiet TCP connection has to ask after it. */
public final class KeepAlive {
  private static final int ASK_AFTER_S = 2;

  private KeepAlive() {}

  public static void set(Channel channel) {
    if (channel instanceof NioSocketChannel tcp) {
      tcp.config().setKeepAlive(true);
      tcp.config().setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), ASK_AFTER_S);
      tcp.config()
          .setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), ASK_AFTER_S);
    }
  }
}
