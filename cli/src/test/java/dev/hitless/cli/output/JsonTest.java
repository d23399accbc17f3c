package dev.hitless.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.TenantPolicy;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void anAttachmentHasOnlyTheFieldsThatItWasGiven() {
    var policy =
        TenantPolicy.newBuilder()
            .addAttachments(AttachmentSpec.newBuilder().setSwitch("a").setPort(1).setVlan(2));

    assertThat(Json.oneLine(policy))
        .contains("[{\"switch\":\"a\",\"port\":1,\"vlan\":2}]", "\"rules\":[]");
  }
}
