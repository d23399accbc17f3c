package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostAndPortTest {
  @ParameterizedTest
  @CsvSource({"c1:7102, c1, 7102", "10.0.0.1:65535, 10.0.0.1, 65535", "[fd00::1]:1, fd00::1, 1"})
  void namesAndAddressesAreRead(String text, String host, int port) {
    assertThat(HostAndPort.parse(text)).isEqualTo(InetSocketAddress.createUnresolved(host, port));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "c1",
        "c1:",
        ":1",
        "null:-1",
        "null:1/",
        "c1:65536",
        "127.0..1:1",
        "10.0.0.256:1",
        "-c1:1",
        "c_1:1",
        "[1::2::3]:1",
        "fd00::1:1",
        "me@c1:1",
        "c1:1/x",
        "c1:1,c2:1"
      })
  void whatCouldNotBeDialledIsRefused(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HostAndPort.parse(text))
        .withMessageContaining("is not HOST:PORT");
  }
}
