package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.JsonFormat;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.wire.api.Items;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyReaderTest {
  private static final Items NOTHING = Items.getDefaultInstance();

  private static Items items(String json) throws Exception {
    var items = Items.newBuilder();
    JsonFormat.parser().merge(json, items);
    return items.build();
  }

  @Test
  void zerosSurviveAndAreNotTakenForAbsent() throws Exception {
    Items put =
        items(
            """
            {attachments: [{switch: a, port: 3, vlan: 120, mac: "00:00:00:00:00:0a"}],
             rules: [{switch: a, priority: 1, action: {output: 3, vlan: 120, setDscp: 0},
                      match: {inPort: 3, ipSrc: "10.0.1.0/24", ipProto: 6, srcPort: 0, dscp: 0}}]}
            """);
    assertThat(PolicyWriter.difference(PolicyReader.read(put, NOTHING, false)).getPut())
        .isEqualTo(put);
  }

  @Test
  void ruleToDeleteNeedsNoAction() throws Exception {
    Items delete = items("{rules: [{switch: a, priority: 1}]}");
    assertThat(PolicyReader.read(NOTHING, delete, false).entryCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          action: {}                                        | either "drop": true or an output
          action: {drop: false}                             | either "drop": true or an output
          action: {drop: true, output: 1}                   | either "drop": true or an output
          action: {drop: true, setDscp: 1}                  | not with drop
          action: {output: 1, vlan: 0}                      | vlan is 0
          action: {output: 1, setDscp: 4294967295}          | setDscp is 4294967295
          action: {drop: true}, match: {inPort: 4294967295} | inPort is 4294967295
          action: {drop: true}, match: {dstPort: 80}        | need ipProto
          action: {drop: true}, match: {ipDst: ""}          | is not an IPv4 address
          """)
  void senselessRuleIsNamedByPlaceAndSwitch(String fields, String message) throws Exception {
    Items put = items("{rules: [{switch: a, priority: 1, " + fields + "}]}");
    assertThatThrownBy(() -> PolicyReader.read(put, NOTHING, false))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageContainingAll("put.rules[0] on switch \"a\"", message);
  }
}
