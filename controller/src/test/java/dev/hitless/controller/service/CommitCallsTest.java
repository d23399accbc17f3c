package dev.hitless.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.access.Principal;
import dev.hitless.wire.api.CommitRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitCallsTest {
  /** The field is unsigned, so -1 is its largest value. */
  @ParameterizedTest
  @CsvSource({"0, 10000", "1, 1", "3600001, 3600000", "-1, 3600000"})
  void aTimeoutIsTenSecondsByDefaultAndAnHourAtMost(int askedMs, int givenMs) {
    var request = CommitRequest.newBuilder().setTenant("acme").setTimeoutMs(askedMs).build();

    assertThat(CommitCalls.of(Principal.FIRST_ADMIN, request).getTimeoutMs()).isEqualTo(givenMs);
  }
}
