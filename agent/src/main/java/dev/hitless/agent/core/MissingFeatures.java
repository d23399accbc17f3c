package dev.hitless.agent.core;

import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Entry;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;

/** Names the item of a slice that asks a switch for what it can't do. */
final class MissingFeatures {
  private MissingFeatures() {}

  static void requireNoIpv6(LiveSlice live) {
    find(live, slice -> slice.hasIpv6Addresses() || slice.hasIpv6Rules())
        .ifPresent(
            entry -> {
              throw new InvalidPolicyException("can't match IPv6, which " + entry + " needs");
            });
  }

  /** Empty if the error is not about a feature. */
  static Optional<Entry> itemBehind(OpenFlowError error, LiveSlice live) {
    if (error.equals(OpenFlowError.NO_TRACKER)) {
      return find(live, Slice::tracksConnections);
    }
    return error.equals(OpenFlowError.NO_METERS) || error.equals(OpenFlowError.OUT_OF_METERS)
        ? find(
            live,
            slice -> slice.attachments().stream().anyMatch(each -> !each.addressing().isEmpty()))
        : Optional.empty();
  }

  private static Optional<Entry> find(LiveSlice live, Predicate<Slice> asks) {
    return live.generations().reversed().stream()
        .filter(asks)
        .flatMap(slice -> StreamSupport.stream(slice.spliterator(), false))
        .filter(entry -> asks.test(Slice.of(entry)))
        .findFirst();
  }
}
