package dev.hitless.openflow.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionStandInTest {
  private static final FlowMatch ERRORS =
      FlowMatch.ANY.with(Field.CT_STATE, Field.CT_RELATED, Field.CT_RELATED);

  @Test
  void itNamesNoNewFieldAndReadsBackAsItWasMeant() {
    FlowMatch udp = ERRORS.with(Field.CT_PROTO, Field.IP_PROTO_UDP);
    for (FlowMatch meant :
        List.of(udp, udp.with(Field.CT_DST_PORT, 53), udp.with(Field.CT_DST_PORT, 1024, 0xfc00))) {
      var add =
          (FlowMod.Add) ConnectionStandIn.written(FlowMod.add(new Flow(5, 1, 7, meant, List.of())));
      FlowMatch stored = add.flow().match();

      assertThat(stored.has(Field.CT_PROTO) || stored.has(Field.CT_DST_PORT)).isFalse();
      assertThat(ConnectionStandIn.read(stored)).isEqualTo(meant);
    }
  }

  @Test
  void soDoesTheOneForAConnectionsAddress() {
    FlowMatch ipv4 =
        ERRORS.with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4).with(Field.CT_END, 8, 0xfffffff8L);
    FlowMatch ipv6 =
        ERRORS
            .with(Field.ETH_TYPE, Field.ETH_TYPE_IPV6)
            .with(Field.CT_IPV6_END, 1)
            .with(Field.CT_IPV6_END_LOW, 2);
    for (FlowMatch meant : List.of(ipv4, ipv6, ipv4.with(Field.CT_PROTO, Field.IP_PROTO_UDP))) {
      FlowMod mod = FlowMod.add(new Flow(5, 1, 7, meant, List.of()));
      for (FlowMod written :
          List.of(ConnectionStandIn.written(mod), ConnectionStandIn.writtenWithoutEnd(mod))) {
        FlowMatch stored = ((FlowMod.Add) written).flow().match();

        assertThat(List.of(Field.CT_END, Field.CT_IPV6_END, Field.CT_IPV6_END_LOW))
            .noneMatch(stored::has);
        assertThat(ConnectionStandIn.read(stored)).isEqualTo(meant);
      }
    }
  }

  @Test
  void anotherMatchOnTheSourceIsLeftAlone() {
    FlowMatch broadcast = ERRORS.with(Field.ETH_SRC, Field.ETH_SRC.fullMask());

    assertThat(ConnectionStandIn.read(broadcast)).isEqualTo(broadcast);
  }
}
