package dev.hitless.controller.server.service;

import static dev.hitless.protocol.FormatLevel.SECOND_RELEASE;
import static dev.hitless.protocol.FormatLevel.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.peer.Call;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitRequestsTest {
  /** The field is unsigned, so -1 is its largest value. */
  @ParameterizedTest
  @CsvSource({"0, 10000", "1, 1", "3600001, 3600000", "-1, 3600000"})
  void aTimeoutIsTenSecondsByDefaultAndAnHourAtMost(int askedMs, int givenMs) {
    var request = CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(askedMs).build();

    assertThat(CommitRequests.of(Principal.FIRST_ADMIN, request, SUPPORTED).getTimeoutMs())
        .isEqualTo(givenMs);
  }

  @Test
  void aChangeThatCouldNotBePassedOnToItsOwnerIsMalformed() {
    var request = CommitRequest.newBuilder().setTenant("acme");
    for (int n = 0; n < 280_000; n++) {
      var rule =
          request
              .getPutBuilder()
              .addRulesBuilder()
              .setSwitch("s" + n / 1_000)
              .setPriority(1 + n % 1_000);
      rule.getActionBuilder().setNextStage(2);
      rule.getMatchBuilder()
          .setStage(1)
          .setSrcGroup(1)
          .setDstGroup(2)
          .setIpProto(6)
          .setIpDst("fd00::1")
          .getDstPortRangeBuilder()
          .setFirst(1024)
          .setLast(2047);
    }

    Call call = CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED);

    assertThat(call.getMalformed()).contains("bytes", "Split it");
    assertThat(call.hasChange()).isFalse();
  }

  /** Its refusal may count against the token, and must not against a pool that all share. */
  @Test
  void aMalformedChangeNamesItsAuthorToo() {
    var request = CommitRequest.newBuilder().setTenant("acme").setRollbackTo(1).setReplace(true);

    Call call = CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED);

    assertThat(call.getMalformed()).isNotEmpty();
    assertThat(call.getProvenance().getAuthor()).isEqualTo("admin");
  }

  @Test
  void aRollbackMayBringOtherPaths() {
    var request = CommitRequest.newBuilder().setTenant("acme").setRollbackTo(1).setReplace(true);
    request.setSource("tenant: acme");
    assertThat(CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED).getMalformed())
        .contains("stands in place of");
    request
        .getPutBuilder()
        .addRulesBuilder()
        .setSwitch("s")
        .setPriority(1)
        .getActionBuilder()
        .setOutput(49);

    Call call = CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED);

    assertThat(call.getProvenance().getRerouted()).isTrue();
    assertThat(call.hasRollbackTo() || call.getProvenance().hasRollbackTo()).isFalse();
  }

  @Test
  void aWideRuleIsRefusedUntilTheLevelIsRaised() {
    var request = CommitRequest.newBuilder().setTenant("acme");
    var rule = request.getDeleteBuilder().addRulesBuilder().setSwitch("a").setPriority(1);
    rule.getMatchBuilder().setIpProto(1).setIcmpType(8);

    Call early = CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SECOND_RELEASE);
    Call late = CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED);

    assertThat(early.getMalformed()).contains("icmpType needs format level 6");
    assertThat(late.getMalformed()).isEmpty();
  }

  private static final String WEB =
      "{switch: 'a', priority: 1, match: {ipDst: '10.0.0.1'}, action: {drop: true}}";
  private static final String WEB_SPELLED_OUT =
      "{action: {drop: true}, match: {ipSrc: '0.0.0.0/0', ipDst: '10.0.0.1/32'}, priority: 1, switch: 'a'}";
  private static final String REST = "{switch: 'a', priority: 2, action: {drop: true}}";
  private static final String BAD = "{switch: 'a', priority: 0, action: {drop: true}}";

  @Test
  void spellingOrderWaitingAndCommentMakeNoOtherChange() {
    assertThat(
            fingerprints(
                "put: {rules: [%s, %s]}".formatted(WEB, REST),
                "put: {rules: [%s, %s, %s]}, delete: {}".formatted(REST, WEB_SPELLED_OUT, REST),
                "put: {rules: [%s, %s]}, delete: {rules: [%s]}".formatted(WEB, REST, REST),
                "put: {rules: [%s, %s]}, wait: 'COLLECTED', timeoutMs: 5".formatted(WEB, REST),
                "put: {rules: [%s, %s]}, wait: 'VALIDATED', comment: 'x'".formatted(WEB, REST)))
        .hasSize(1);
    assertThat(
            fingerprints(
                "delete: {attachments: [{switch: 'a', port: 1, vlan: 2}]}",
                "delete: {attachments: [{switch: 'a', port: 1, vlan: 2, mac: '02:00:00:00:00:07'}]}"))
        .hasSize(1);
    assertThat(
            fingerprints(
                "put: {rules: [%s, %s]}".formatted(WEB, BAD),
                "put: {rules: [%s, %s]}, delete: {}".formatted(BAD, WEB_SPELLED_OUT)))
        .hasSize(1);
  }

  @Test
  void whateverElseIsAskedForMakesAnotherChange() {
    String[] changes = {
      "",
      "replace: true",
      "baseVersion: 0",
      "baseVersion: 1",
      "rollbackTo: 0",
      "rollbackTo: 1",
      "confirmWithinMs: 1",
      "source: 'one network file'",
      "source: 'another that compiles to the same rules'",
      "put: {rules: [%s]}".formatted(WEB),
      "put: {rules: [%s]}".formatted(WEB.replace("'a'", "'b'")),
      "put: {rules: [%s]}".formatted(WEB.replace("drop: true", "output: 1")),
      "delete: {rules: [%s]}".formatted(WEB),
      "put: {rules: [%s]}".formatted(BAD),
      "put: {rules: [%s, %s]}".formatted(BAD, WEB),
      "delete: {rules: [%s]}".formatted(BAD)
    };

    assertThat(fingerprints(changes)).hasSameSizeAs(changes);
  }

  private static Set<ByteString> fingerprints(String... bodies) {
    var found = new HashSet<ByteString>();
    for (String body : bodies) {
      var request = CommitRequest.newBuilder().setTenant("acme");
      assertThatNoException()
          .isThrownBy(() -> JsonFormat.parser().merge("{" + body + "}", request));
      found.add(
          CommitRequests.of(Principal.FIRST_ADMIN, request.build(), SUPPORTED).getFingerprint());
    }
    return found;
  }
}
