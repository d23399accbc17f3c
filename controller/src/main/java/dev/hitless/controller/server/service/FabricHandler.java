package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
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
import dev.hitless.wire.ledger.FabricPatch;
import dev.hitless.wire.ledger.PutFabric;
import java.util.List;
import java.util.function.Function;

/** Reads and changes the fabric. */
final class FabricHandler {
  private static final int MAX_ATTEMPTS = 10;
  private static final int MAX_BYTES = 48 << 20;

  private record Snapshot(Fabric fabric, int revision) {}

  /** A fabric, and the length of its description. */
  private record Measured(Fabric fabric, long bytes) {
    Measured changedTo(Fabric next) {
      List<SwitchId> differing = fabric.differingFrom(next);
      return new Measured(next, bytes - bytesOf(fabric, differing) + bytesOf(next, differing));
    }

    private static long bytesOf(Fabric fabric, List<SwitchId> ids) {
      return fabric.findAll(ids).stream()
          .mapToLong(each -> FabricSpecs.write(List.of(each)).getSerializedSize())
          .sum();
    }
  }

  private final CoreQueries coreQueries;

  /** The last that was edited here, from which the next mostly differs little. */
  private volatile Measured measured = new Measured(Fabric.EMPTY, 0);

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
    return call.once(FabricRevision.parser(), () -> put(call, request, spec));
  }

  private FabricRevision put(AdminCall call, PutFabricRequest request, FabricSpec spec) {
    if (!request.hasRevision()) {
      return change(
          call,
          before -> {
            Fabric wanted = FabricSpecs.readOver(before, spec);
            return FabricPatches.between(
                before, request.getUndoNothing() ? undoingNothing(before, wanted) : wanted);
          },
          false);
    }
    Snapshot now = snapshot();
    Fabric wanted = FabricSpecs.readOver(now.fabric, spec);
    int base = request.getRevision();
    if (base == now.revision) {
      return make(call, now, FabricPatches.between(now.fabric, wanted), false);
    }
    // The ledger refuses any base but its own revision, which may yet rise to a later one.
    var put = PutFabric.newBuilder().setBaseRevision(Integer.toUnsignedLong(base));
    if (Integer.compareUnsigned(base, now.revision) < 0) {
      put.setPatch(FabricPatch.getDefaultInstance());
    } else {
      put.setFabric(FabricSpecs.write(wanted));
      requireAllowed(put.getFabric().getSwitchesList(), put.getFabric().getSerializedSize());
    }
    return call.make(AdminRecord.newBuilder().setPutFabric(put), revision(wanted, base + 1));
  }

  private static Fabric undoingNothing(Fabric before, Fabric after) {
    if (FabricPlan.between(before, after).undoesSomething()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "as the fabric is now, this would remove switches, links or halls, or end a drain. See: hitless fabric plan. If that is meant, add --yes, and give no request id or a new one");
    }
    return after;
  }

  FabricRevision edit(AdminCall call, EditFabricRequest request) {
    return call.once(
        FabricRevision.parser(),
        () -> change(call, fabric -> FabricEdit.patchOf(fabric, request), request.getPoweredOff()));
  }

  /**
   * Starts again if somebody else changes the fabric meanwhile. Changing nothing makes no revision.
   */
  private FabricRevision change(
      AdminCall call, Function<Fabric, FabricPatch> change, boolean poweredOff) {
    Snapshot base = snapshot();
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      FabricPatch patch = change.apply(base.fabric);
      try {
        return patch.equals(FabricPatch.getDefaultInstance())
            ? revision(base.fabric, base.revision)
            : make(call, base, patch, poweredOff);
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

  /** Applying the patch here spares the deciding threads one that makes no sense. */
  private FabricRevision make(
      AdminCall call, Snapshot base, FabricPatch patch, boolean poweredOff) {
    PackedChanges.requireWithinLimit(patch.getSerializedSize());
    Fabric after = FabricPatches.apply(base.fabric, patch);
    Measured before = measured.changedTo(base.fabric);
    measured = before;
    requireAllowed(patch.getSwitchesList(), before.changedTo(after).bytes);
    var put =
        PutFabric.newBuilder()
            .setBaseRevision(Integer.toUnsignedLong(base.revision))
            .setPoweredOff(poweredOff)
            .setPatch(patch);
    return call.make(
        AdminRecord.newBuilder().setPutFabric(put), revision(after, base.revision + 1));
  }

  private void requireAllowed(List<SwitchSpec> put, long fabricBytes) {
    if (fabricBytes > MAX_BYTES) {
      throw ProblemException.invalid("a fabric may take " + (MAX_BYTES >> 20) + " MiB at most");
    } else if (put.stream().anyMatch(SwitchSpec::hasHall)
        && !coreQueries.read(ledger -> ledger.has(Feature.HUBS))) {
      throw ProblemException.invalid(
          "a hall needs format level %d. Run hitless cluster raise-level first"
              .formatted(Feature.HUBS.since()));
    }
  }

  private static FabricRevision revision(Fabric fabric, int revision) {
    return FabricRevision.newBuilder()
        .setRevision(revision)
        .setSwitchCount(fabric.switches().size())
        .setLinkCount(fabric.linkCount())
        .build();
  }

  private Snapshot snapshot() {
    return coreQueries.read(ledger -> new Snapshot(ledger.fabric(), (int) ledger.fabricRevision()));
  }
}
