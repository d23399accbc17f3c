package dev.hitless.agent.core;

import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.FullTrackers;
import dev.hitless.wire.agent.Report;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells every controller which tenants can open no more connections on this switch. */
final class FullTrackerReports {
  private final Streams streams;
  private final Set<Long> toldStreams = new HashSet<>();

  /** Null while none has been full, which a controller assumes. */
  private @Nullable Report report;

  FullTrackerReports(Streams streams) {
    this.streams = streams;
  }

  void onFull(Set<TenantNumber> tenants) {
    var numbers = tenants.stream().map(TenantNumber::value).sorted().toList();
    report =
        Report.newBuilder()
            .setFullTrackers(FullTrackers.newBuilder().addAllTenants(numbers))
            .build();
    toldStreams.clear();
  }

  void tell(SwitchSettings settings) {
    if (report instanceof Report news && Feature.FULL_TRACKER_REPORTS.isOnAt(settings.level())) {
      streams.tellOnce(() -> news, toldStreams);
    }
  }
}
