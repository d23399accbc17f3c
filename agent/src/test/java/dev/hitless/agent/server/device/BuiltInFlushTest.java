package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.wire.ZoneFlushCodec;
import dev.hitless.policy.Prefix;
import dev.hitless.softswitch.table.Connections;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class BuiltInFlushTest {
  private static final int ZONE = 40_000;

  @Test
  void theBuiltInSwitchForgetsOnlyTheConnectionsWithAnEndInThosePrefixes() {
    List<byte[]> opened = List.of(datagram(4, 1), datagram(1, 7), datagram(3, 8));
    var connections = new Connections();
    opened.forEach(frame -> connections.commit(ZONE, frame));
    var prefixes = new TreeSet<>(List.of(Prefix.parse("10.0.0.4/30"), Prefix.parse("::/0")));
    var stale = new StaleConnections(ZONE, prefixes, false);
    ByteBuf message = Unpooled.buffer();
    ZoneFlushCodec.write(message, 1, new ZoneFlushCodec.Flush(ZONE, stale.ranges()));

    ZoneFlushCodec.Flush flush = ZoneFlushCodec.read(message);
    connections.forget(flush.zone(), flush.ranges());

    assertThat(opened)
        .map(frame -> connections.stateOf(ZONE, frame))
        .containsExactly(Field.CT_NEW, Field.CT_NEW, Field.CT_ESTABLISHED);
  }

  private static byte[] datagram(int from, int to) {
    int source = Examples.address(from);
    return new Probe(1, 0, 20, source, Examples.address(to), Field.IP_PROTO_UDP, 1, 2).toFrame();
  }
}
