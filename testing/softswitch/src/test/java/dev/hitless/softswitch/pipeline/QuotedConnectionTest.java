package dev.hitless.softswitch.pipeline;

import static dev.hitless.softswitch.Flows.IP;
import static dev.hitless.softswitch.Flows.adding;
import static dev.hitless.softswitch.Flows.flow;
import static dev.hitless.softswitch.Flows.output;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.softswitch.table.FlowTables;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Address 1 has opened a connection to address 2, and the router at address 77 reports errors. */
class QuotedConnectionTest {
  private static final int ZONE = 5;
  private static final int IP_AT = Headers.ETHERNET_BYTES + Headers.TAG_BYTES;

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void anErrorIsMatchedByTheAddressThatTheQuotedPacketWentTo(int from, int to) throws Exception {
    var tables = new FlowTables(10);
    FlowMatch related = IP.with(Field.CT_STATE, Field.CT_RELATED, Field.CT_RELATED);
    tables.apply(
        adding(
            flow(0, 1, IP, new FlowAction.Track(ZONE, 1)),
            flow(1, 1, related.with(Field.CT_END, 1), output(1)),
            flow(1, 1, related.with(Field.CT_END, 2), output(2))));
    tables.connections().commit(ZONE, datagram(1, 2));
    byte[] error =
        ByteBuffer.allocate(IP_AT + 56)
            .put(datagram(77, from), 0, IP_AT + 20)
            .putLong(0x0304L << 48)
            .put(datagram(from, to), IP_AT, 28)
            .putChar(IP_AT + 2, (char) 56)
            .put(IP_AT + 9, (byte) Field.IP_PROTO_ICMP)
            .array();

    assertThat(Pipeline.process(tables, 9, error).departures())
        .map(Verdict.Departure::port)
        .containsExactly(to);
  }

  private static byte[] datagram(int from, int to) {
    return new Probe(1, 0, 20, from, to, Field.IP_PROTO_UDP, from, to).toFrame();
  }
}
