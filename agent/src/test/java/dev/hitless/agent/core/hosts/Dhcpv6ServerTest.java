package dev.hitless.agent.core.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.hitless.openflow.frame.Dhcpv6Message;
import dev.hitless.openflow.frame.Ipv6Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class Dhcpv6ServerTest {
  /** With no lifetime. */
  private static final byte[] ADDRESS =
      Dhcpv6Message.option(
          Dhcpv6Message.ADDRESS,
          Bytes.concat(new Ipv6Address(0x2001_0db8L << 32, 80).toBytes(), new byte[8]));

  private final Dhcpv6Server ended = new Dhcpv6Server(Optional.empty(), List.of());

  @Test
  void onceDhcpHasEndedARenewalEndsTheLeaseAndNothingIsOffered() {
    Dhcpv6Message reply = ended.answer(holding(Dhcpv6Message.RENEW)).orElseThrow();

    assertThat(reply.options().get(Dhcpv6Message.ASSOCIATION))
        .hasSize(12 + ADDRESS.length)
        .endsWith(ADDRESS);
    assertThat(ended.answer(holding(Dhcpv6Message.SOLICIT))).isEmpty();
  }

  private static Dhcpv6Message holding(int type) {
    byte[] association = Bytes.concat(new byte[12], ADDRESS);
    return new Dhcpv6Message(
        type, 7, new TreeMap<>(Map.of(Dhcpv6Message.ASSOCIATION, association)));
  }
}
