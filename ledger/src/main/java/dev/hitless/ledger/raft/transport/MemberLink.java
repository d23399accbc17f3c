package dev.hitless.ledger.raft.transport;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Two connections to one member, so that on a slow link no heartbeat, vote or roll call waits
 * behind megabytes of entries.
 */
record MemberLink(MemberChannel calls, MemberChannel streams) {
  Optional<Duration> sinceReply() {
    return Stream.of(calls, streams)
        .flatMap(each -> each.sinceReply().stream())
        .min(Comparator.naturalOrder());
  }

  void close() {
    calls.close();
    streams.close();
  }
}
