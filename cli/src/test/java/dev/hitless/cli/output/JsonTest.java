package dev.hitless.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.AttachmentSpec;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void anAttachmentIsPrintedAsItWasSent() {
    var attachment = AttachmentSpec.newBuilder().setSwitch("a").setPort(1).setVlan(2);

    assertThat(Json.oneLine(attachment)).isEqualTo("{\"switch\":\"a\",\"port\":1,\"vlan\":2}");
    assertThat(Json.oneLine(attachment.addAddresses("10.0.0.1"))).contains("[\"10.0.0.1\"]");
  }
}
