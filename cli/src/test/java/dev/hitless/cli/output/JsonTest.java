package dev.hitless.cli.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Difference;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void anAttachmentIsPrintedAsItWasSent() {
    var attachment = AttachmentSpec.newBuilder().setSwitch("a").setPort(1).setVlan(2);

    assertThat(Json.oneLine(attachment)).isEqualTo("{\"switch\":\"a\",\"port\":1,\"vlan\":2}");
    assertThat(Json.oneLine(attachment.addAddresses("10.0.0.1"))).contains("[\"10.0.0.1\"]");
  }

  @Test
  void aRuleWithALaterReleasesFieldIsNotWrittenWithoutIt() {
    var later =
        UnknownFieldSet.newBuilder()
            .addField(9_999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    var plan = CommitRequest.newBuilder().setUnknownFields(later);
    var match = plan.getPutBuilder().addRulesBuilder().setSwitch("leaf").getMatchBuilder();
    assertThat(Json.pretty(plan)).contains("leaf");

    match.setUnknownFields(later);

    assertThatThrownBy(() -> Json.pretty(plan)).hasMessageContaining("this release doesn't know");
    var difference = Difference.newBuilder().setPut(plan.getPut()).build();
    assertThatThrownBy(() -> DifferenceText.of(difference)).hasMessageContaining("doesn't know");
  }
}
