package dev.hitless.openflow.plane;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class SilentDeathTest {
  @Test
  void aConnectionIsSetToAskAfterAQuietPeerWithinSeconds() throws IOException {
    try (var socket = SocketChannel.open()) {
      PlaneCodec.install(new NioSocketChannel(socket), 1 << 20);

      assertThat(socket.getOption(StandardSocketOptions.SO_KEEPALIVE)).isTrue();
      assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)).isLessThan(5);
      assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)).isLessThan(5);
    }
  }
}
