package dev.hitless.openflow.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class HeadersTest {
  private final byte[] frame =
      new Probe(7, 1 << 5, 120, 0x0a000001, 0xc0a80002, 6, 1024, 65535).toFrame();

  @Test
  void aProbeReadsAsWhatItWasMadeFrom() {
    Bits headers = Headers.of(frame);

    assertThat(headers.get(Field.VLAN_VID)).isEqualTo(Field.VLAN_PRESENT | 120);
    assertThat(headers.get(Field.IPV4_SRC)).isEqualTo(0x0a000001);
    assertThat(headers.get(Field.IPV4_DST)).isEqualTo(0xc0a80002L);
    assertThat(headers.get(Field.SRC_PORT)).isEqualTo(1024);
    assertThat(headers.get(Field.DST_PORT)).isEqualTo(65535);
    assertThat(Probe.idOf(frame)).hasValue(7);
    assertThat(Probe.tracedTablesOf(frame)).isEqualTo(1 << 5);
  }

  @Test
  void aFrameCutShortAnywhereHasNoAddressesAndIsNoProbe() {
    for (int length = 0; length < frame.length; length++) {
      byte[] cut = Arrays.copyOf(frame, length);
      assertThat(Headers.of(cut).get(Field.IPV4_DST)).isZero();
      assertThat(Probe.idOf(cut)).isEmpty();
    }
  }

  @Test
  void aTcpHeaderThatClaimsMoreThanThePacketHasNoPorts() {
    frame[Headers.ipv4At(frame) + Headers.IPV4_BYTES + 12] = (byte) 0xf0;

    assertThat(Headers.of(frame).get(Field.DST_PORT)).isZero();
  }
}
