package dev.hitless.agent.core.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.TenantNumber;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineLayoutTest {
  private static final int CAPACITY = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, false",
    "10.0.0.1, true",
    "0.0.0.0/0, false",
    "0.0.0.0/0, true",
    "::/0, false",
    "10.0.0.1 2001:db8::1, false"
  })
  void everyTableHoldsAsManyAttachmentsAsTheCapacityAdmits(String addresses, boolean learnsMac) {
    List<Prefix> prefixes = Stream.of(addresses.split(" ", -1)).map(Prefix::parse).toList();
    Slice one =
        Slice.of(
            new Attachment(
                1,
                20,
                Attachment.NO_MAC,
                new Addressing(prefixes, List.of(), List.of(), learnsMac)));
    PlacedSlice placed =
        PlacedSlice.ABSENT.next(Examples.settled(1, one), Examples.KEY).inForm(EntryForm.CURRENT);
    int[] entries = new int[PipelineLayout.TABLE_COUNT];
    SliceFlows.of(new TenantNumber(7), placed)
        .forEach(flow -> entries[flow.table()] += CAPACITY / one.attachmentFlowCount());

    for (int table = 0; table < entries.length; table++) {
      assertThat(entries[table])
          .as("table %d", table)
          .isLessThanOrEqualTo(PipelineLayout.limit(table, CAPACITY));
    }
  }
}
