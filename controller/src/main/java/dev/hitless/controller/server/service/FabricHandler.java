package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.Fabric;
import dev.hitless.protocol.FabricPatches;
import dev.hitless.protocol.FabricPlan;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.SwitchSpec;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.PutFabric;
import java.util.function.UnaryOperator;

/** Reads and changes the fabric. */
final class FabricHandler {
  private static final int MAX_ATTEMPTS = 10;
  private static final int MAX_BYTES = 48 << 20;

  private record Snapshot(Fabric fabric, int revision) {}

  private final CoreQueries coreQueries;

  FabricHandler(CoreQueries coreQueries) {
    this.coreQueries = coreQueries;
  }

  FabricDescription get() {
    Snapshot now = snapshot();
    LargeResponseLimit.awaitTurn();
    FabricSpec spec = FabricSpecs.write(now.fabric);
    return FabricDescription.newBuilder()
        .addAllSwitches(spec.getSwitchesList())
        .addAllLinks(spec.getLinksList())
        .setRevision(now.revision)
        .build();
  }

  FabricRevision put(AdminCall call, PutFabricRequest request) {
    FabricSpec spec =
        FabricSpec.newBuilder()
            .addAllSwitches(request.getSwitchesList())
            .addAllLinks(request.getLinksList())
            .build();
    return call.once(
        FabricRevision.parser(),
        () ->
            request.hasRevision()
                ? replace(call, tidy(spec), request.getRevision(), snapshot(), false)
                : change(
                    call,
                    before -> request.getUndoNothing() ? undoingNothing(before, spec) : spec,
                    false));
  }

  private static FabricSpec undoingNothing(FabricSpec before, FabricSpec after) {
    if (FabricPlan.between(FabricSpecs.read(before), FabricSpecs.read(after)).undoesSomething()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "as the fabric is now, this would remove switches, links or halls, or end a drain. See: hitless fabric plan. If that is meant, add --yes, and give no request id or a new one");
    }
    return after;
  }

  FabricRevision edit(AdminCall call, EditFabricRequest request) {
    return call.once(
        FabricRevision.parser(),
        () -> change(call, fabric -> FabricEdit.apply(fabric, request), request.getPoweredOff()));
  }

  /**
   * Starts again if somebody else changes the fabric meanwhile. Changing nothing makes no revision.
   */
  private FabricRevision change(
      AdminCall call, UnaryOperator<FabricSpec> change, boolean poweredOff) {
    Snapshot base = snapshot();
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      FabricSpec before = FabricSpecs.write(base.fabric);
      FabricSpec after = tidy(change.apply(before));
      try {
        return after.equals(before)
            ? revision(after, base.revision)
            : replace(call, after, base.revision, base, poweredOff);
      } catch (ProblemException refused) {
        Snapshot now = snapshot();
        // After an unknown outcome, the new revision may be this very change.
        if (now.revision == base.revision
            || refused.problem().getReason() == Problem.Reason.UNKNOWN) {
          throw refused;
        }
        base = now;
      }
    }
    throw ProblemException.askLater("others keep changing the fabric");
  }

  /** Also checks it, which spares the deciding threads a fabric that makes no sense. */
  private static FabricSpec tidy(FabricSpec spec) {
    FabricSpec tidy = FabricSpecs.write(FabricSpecs.read(spec));
    if (tidy.getSerializedSize() > MAX_BYTES) {
      throw ProblemException.invalid("a fabric may take " + (MAX_BYTES >> 20) + " MiB at most");
    }
    return tidy;
  }

  /** The ledger refuses any base but its own revision, and so hardly ever reads a whole fabric. */
  private FabricRevision replace(
      AdminCall call, FabricSpec spec, int base, Snapshot known, boolean poweredOff) {
    if (spec.getSwitchesList().stream().anyMatch(SwitchSpec::hasHall)
        && !coreQueries.read(ledger -> ledger.has(Feature.HUBS))) {
      throw ProblemException.invalid(
          "a hall needs format level %d. Run hitless cluster raise-level first"
              .formatted(Feature.HUBS.since()));
    }
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(Integer.toUnsignedLong(base))
            .setPoweredOff(poweredOff);
    if (known.revision == base) {
      put.setPatch(FabricPatches.between(known.fabric, FabricSpecs.read(spec)));
      PackedChanges.requireWithinLimit(put.getPatch().getSerializedSize());
    } else {
      put.setFabric(spec);
    }
    return call.make(AdminRecord.newBuilder().setPutFabric(put), revision(spec, base + 1));
  }

  private static FabricRevision revision(FabricSpec spec, int revision) {
    return FabricRevision.newBuilder()
        .setRevision(revision)
        .setSwitchCount(spec.getSwitchesCount())
        .setLinkCount(spec.getLinksCount())
        .build();
  }

  private Snapshot snapshot() {
    return coreQueries.read(ledger -> new Snapshot(ledger.fabric(), (int) ledger.fabricRevision()));
  }
}
