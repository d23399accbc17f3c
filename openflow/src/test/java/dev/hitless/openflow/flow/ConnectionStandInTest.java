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
  void anotherMatchOnTheSourceIsLeftAlone() {
    FlowMatch broadcast = ERRORS.with(Field.ETH_SRC, Field.ETH_SRC.fullMask());

    assertThat(ConnectionStandIn.read(broadcast)).isEqualTo(broadcast);
  }
}
