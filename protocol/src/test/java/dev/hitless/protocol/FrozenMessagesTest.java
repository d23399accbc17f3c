package dev.hitless.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.agent.Agent;
import dev.hitless.wire.agent.Handover;
import dev.hitless.wire.api.MatchSpec;
import dev.hitless.wire.ledger.Ledger;
import dev.hitless.wire.peer.Peer;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class FrozenMessagesTest {
  /** Add a line for a new level, and never change that of a released one. */
  private static final Map<Integer, Long> CHECKSUMS =
      Map.ofEntries(
          entry(7, 1111289176L),
          entry(8, 3937380494L),
          entry(9, 1194982551L),
          entry(10, 2530929626L),
          entry(11, 2851501784L),
          entry(12, 940307342L),
          entry(13, 2303258886L),
          entry(14, 2743878970L));

  @Test
  void aChangeOfFeaturesOrOfWhatNodesStoreAndExchangeTakesANewLevel() {
    var checksum = new CRC32();
    Stream.of(
            Ledger.getDescriptor(),
            Agent.getDescriptor(),
            Handover.getDescriptor(),
            Peer.getDescriptor(),
            MatchSpec.getDescriptor().getFile())
        .forEach(file -> checksum.update(file.toProto().toByteArray()));
    Stream.of(Feature.values())
        .map(feature -> feature + " " + feature.since())
        .sorted()
        .forEach(line -> checksum.update(line.getBytes(UTF_8)));

    assertThat(checksum.getValue()).isEqualTo(CHECKSUMS.get(FormatLevel.SUPPORTED));
  }
}
