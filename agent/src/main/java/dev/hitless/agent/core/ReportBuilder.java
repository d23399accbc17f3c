package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BaseFlows;
import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Prefix;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Release;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Fenced;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Highest;
import dev.hitless.wire.agent.ListSlices;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.Survey;
import dev.hitless.wire.agent.Surveyed;
import dev.hitless.wire.agent.Written;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** Builds reports. Those that answer an order still lack its id. */
final class ReportBuilder {
  private ReportBuilder() {}

  static Report hello(
      Claim claim, Epoch epoch, long epochSeal, InstalledTables tables, DriftRepair driftRepair) {
    List<Flow> fixtures = driftRepair.fixtures();
    var hello =
        Hello.newBuilder()
            .setHighest(highest(tables, driftRepair.settings()))
            .addAllLinkPorts(BaseFlows.linkPortsAmong(fixtures))
            .addAllGuards(GuardEntries.read(fixtures))
            .setSwitch(claim.getSwitch())
            .setClaim(claim)
            .setDrainsLinks(driftRepair.cablingChecks().passesFrames())
            .setEpoch(epoch.value())
            .setEpochSeal(epochSeal)
            .setMark(tables.mark());
    driftRepair.cablingChecks().told().ifPresent(hello::setCabling);
    return Report.newBuilder()
        .setHello(hello.setLevel(FormatLevel.SUPPORTED).setRelease(Release.NAME))
        .build();
  }

  static Report.Builder fenced(Epoch epoch, long epochSeal, Mark mark) {
    return Report.newBuilder()
        .setFenced(
            Fenced.newBuilder().setEpoch(epoch.value()).setEpochSeal(epochSeal).setMark(mark));
  }

  private static Highest highest(InstalledTables tables, Optional<SwitchSettings> settings) {
    return Highest.newBuilder()
        .setVersion(tables.highestVersion())
        .setTenant(tables.highestTenant())
        .setRevision(Math.max(0, settings.map(SwitchSettings::revision).orElse(0L)))
        .build();
  }

  static Report.Builder written() {
    return Report.newBuilder().setWritten(Written.getDefaultInstance());
  }

  static Report.Builder written(Collection<Prefix> changingHands) {
    var addresses = changingHands.stream().map(Prefix::toShortString).toList();
    return Report.newBuilder().setWritten(Written.newBuilder().addAllChangingHands(addresses));
  }

  static Report.Builder declined(Declined.Cause cause, String detail) {
    return Report.newBuilder().setDeclined(Declined.newBuilder().setCause(cause).setDetail(detail));
  }

  static Report.Builder refused(OpenFlowError error, String cause) {
    boolean full = error.equals(OpenFlowError.TABLE_FULL);
    return declined(
        full ? Declined.Cause.FULL : Declined.Cause.FAILED, "answered: " + error + cause);
  }

  static Report.Builder echoed(Epoch epoch, Mark mark, int used, int capacity, boolean unsurveyed) {
    return Report.newBuilder()
        .setEchoed(
            Echoed.newBuilder()
                .setEpoch(epoch.value())
                .setMark(mark)
                .setUsed(used)
                .setCapacity(capacity)
                .setUnsurveyed(unsurveyed));
  }

  static Report.Builder surveyed(Survey survey, InstalledTables tables, DriftRepair driftRepair) {
    if (survey.getLevel() < FormatLevel.LOWEST) {
      return declined(
          Declined.Cause.FAILED,
          "its agent needs format level %d, and the cluster is at %d. Start an agent of the controllers' release"
              .formatted(FormatLevel.LOWEST, survey.getLevel()));
    } else if (!SwitchSettings.isSensible(survey)) {
      return declined(
          Declined.Cause.FAILED, "a survey's shard count, key, capacity or port is out of range");
    }
    List<Long> digests =
        tables.shardDigests(survey.getShardCount(), DigestKeys.read(survey.getDigestKey()));
    return Report.newBuilder()
        .setSurveyed(
            Surveyed.newBuilder()
                .addAllDigests(digests)
                .setRoutesDigest(driftRepair.routes().table().digest())
                .setGuardsRevision(
                    driftRepair.settings().map(known -> known.guards().revision()).orElse(0L)));
  }

  static Report.Builder listed(ListSlices request, InstalledTables tables) {
    if (!SwitchSettings.isShardCount(request.getShardCount())
        || !DigestKeys.isKey(request.getDigestKey())) {
      return declined(Declined.Cause.FAILED, "the shard count or key is out of range");
    }
    var shards = new HashSet<>(request.getShardsList());
    var list = SliceList.newBuilder();
    tables
        .digests(
            tenant -> shards.contains(tenant.shard(request.getShardCount())),
            DigestKeys.read(request.getDigestKey()))
        .forEach(
            (tenant, digest) ->
                list.addTenants(tenant.value())
                    .addDigests(digest)
                    .addStamps(SliceWrites.nameOf(tables.of(tenant).live().stamp())));
    return Report.newBuilder().setSliceList(list);
  }
}
