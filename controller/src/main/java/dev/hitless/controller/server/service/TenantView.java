package dev.hitless.controller.server.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.source.NetworkText;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.api.VersionInfo;
import dev.hitless.wire.ledger.Provenance;
import java.util.Optional;

/** A tenant as it was at one moment, with its past. It is taken quickly, and read at leisure. */
record TenantView(Tenant tenant, String tag, Archive archive) {
  static TenantView of(Ledger ledger, TenantId id) {
    return ledger
        .tenant(id)
        .filter(tenant -> !tenant.version().equals(Version.NONE))
        .map(
            tenant ->
                new TenantView(tenant, ledger.tagOf(id, tenant.committed()), ledger.archive()))
        .orElseThrow(() -> ProblemException.notFound("there is no tenant " + id));
  }

  Policy policyAt(int version) {
    return archive
        .policyAt(tenant, new Version(version))
        .orElseThrow(
            () ->
                ProblemException.notFound(
                    "tenant %s is at version %s, and version %s %s"
                        .formatted(
                            tenant.id(),
                            tenant.version(),
                            Integer.toUnsignedString(version),
                            Integer.compareUnsigned(version, tenant.version().value()) > 0
                                ? "is yet to come"
                                : "is no longer kept, or was skipped by a restore")));
  }

  /** Without the mark of a copy, which the command of release 0.2.0 added. */
  Optional<String> sourceOf(Version version) {
    return archive
        .provenance(tenant, version)
        // Such a version stores a file that its rules were not compiled from.
        .filter(made -> !made.getFile().hasRulesOf())
        .map(Provenance::getSource)
        .map(CopyMark::takenFrom)
        .filter(text -> !text.isEmpty());
  }

  /** The tenant's file, unless its history still shows that, or it came after the version. */
  Optional<String> keptFileOf(Version version) {
    return archive
        .files()
        .last(tenant)
        .filter(file -> !version.isBefore(file.version()))
        .filter(
            file -> {
              var shownIn =
                  file.note().hasRulesOf() ? new Version(file.note().getRulesOf()) : file.version();
              return shownIn.isBefore(version)
                  && archive
                      .storedProvenance(tenant, shownIn)
                      .filter(Provenance::hasFile)
                      .isEmpty();
            })
        .flatMap(file -> archive.files().withSource(tenant, file))
        .map(file -> CopyMark.takenFrom(file.provenance().getSource()));
  }

  /** The last network file as of that version, whichever brought it. Empty if there is none. */
  String networkAt(Version version) {
    return CopyMark.takenFrom(TenantFiles.fileAt(tenant, archive, version).text());
  }

  /** That file of that version, with a mark if it lacks what edits have done since. */
  String dated(String file, Version version) {
    return version.isBefore(tenant.version()) && NetworkText.mayHaveEdits(file)
        ? CopyMark.addIfEarlier(file, networkAt(tenant.version()))
        : file;
  }

  /** The version that this one was made from. */
  int before(int version) {
    return archive.before(tenant, new Version(version)).value();
  }

  /** Empty once the version is no longer kept. */
  Optional<VersionInfo> describe(Version version) {
    return archive
        .step(tenant, version)
        .map(
            step -> {
              Change change = PackedChanges.unpack(step.getDifference());
              int puts = change.edits().values().stream().mapToInt(e -> e.put().size()).sum();
              var info = VersionInfo.newBuilder();
              if (step.getProvenance().hasRollbackTo()) {
                info.setRollbackTo(step.getProvenance().getRollbackTo());
              }
              if (step.getProvenance().getFile().getOnlyEndpoints()) {
                info.setOnlyEndpoints(true);
              }
              return info.setTenant(tenant.id().value())
                  .setVersion(version.value())
                  .setRequestId(step.getRequestId())
                  .setAuthor(step.getProvenance().getAuthor())
                  .setComment(step.getProvenance().getComment())
                  .setTime(Timestamps.fromMillis(step.getTimeMs()))
                  .setHasSource(
                      step.getProvenance().hasFile()
                          || !step.getProvenance().getSourceBytes().isEmpty())
                  .setPutCount(puts)
                  .setDeleteCount(change.entryCount() - puts)
                  .setSwitchCount(change.edits().size())
                  .build();
            });
  }
}
