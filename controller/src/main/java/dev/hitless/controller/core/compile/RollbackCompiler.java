package dev.hitless.controller.core.compile;

import dev.hitless.controller.core.compile.NetworkCompiler.Compiled;
import dev.hitless.controller.core.compile.NetworkCompiler.Refused;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a rollback does about its tenant's network file. Machines don't go back with the rules. */
public final class RollbackCompiler {
  private RollbackCompiler() {}

  /**
   * @param plain the return to exactly that version, or to its file on other paths
   * @throws Refused if that version can't take what edits have done to endpoints since
   */
  public static Compiled compile(Call call, Compiled plain, int level, TenantFiles files) {
    var target =
        new Version(call.hasRollbackTo() ? call.getRollbackTo() : call.getReroutedVersion());
    if (!Feature.FILE_EDITS.isOnAt(level)
        || target.equals(Version.NONE)
        || !files.hasNotedFiles()) {
      return plain;
    }
    return NetworkCompiler.refusing(
        "To go back all the same, " + NetworkCompiler.OVERWRITE,
        () -> {
          TenantState then = files.stateAt(target);
          Set<String> edited = keptBy(call, target, files);
          KeptEdits kept =
              KeptEdits.inRollback(
                  then.file(),
                  edited.isEmpty() ? "" : files.fileAt(files.policy().version()).text(),
                  edited);
          if (!kept.leavesAsItIs(then.file())) {
            return keeping(kept, then, plain.provenance(), call, level, files);
          }
          return call.hasRollbackTo() ? withItsFile(plain, then, files) : plain;
        });
  }

  /** An automatic rollback undoes its own version whole, even if that was an edit. */
  private static Set<String> keptBy(Call call, Version target, TenantFiles files) {
    if (Rollback.isReserved(call.getRequestId())) {
      return files
          .window()
          .map(window -> files.endpointsEditedAfter(window.unconfirmed()))
          .orElse(Set.of());
    }
    return call.getUndoesEdits() ? Set.of() : files.endpointsEditedAfter(target);
  }

  /** So that the tenant's file is found without a search, also once its history has gone. */
  private static Compiled withItsFile(Compiled plain, TenantState then, TenantFiles files) {
    String source = plain.provenance().getSource();
    if (then.file().isEmpty()
        || !(source.isEmpty() || source.equals(then.file()))
        || !CompiledPolicies.differOnlyInBlocks(then)) {
      return plain;
    }
    Provenance.Builder provenance =
        TenantFiles.storing(then.file(), plain.provenance().toBuilder());
    provenance.getFileBuilder().setCompiledAt(files.compiledAt(then.policy().version()));
    return new Compiled(plain.change(), provenance.build());
  }

  private static Compiled keeping(
      KeptEdits kept, TenantState then, Provenance plain, Call call, int level, TenantFiles files) {
    Policy present = files.policy();
    String version = "version " + then.policy().version();
    if (kept.undone().isPresent()) {
      throw new OverwriteException(
          "%s has no network file, so going back would undo %s"
              .formatted(version, kept.undone().get()));
    }
    FileCommit commit;
    try {
      Network network = NetworkReader.readStored(version, kept.text());
      var limits = PathLimits.lenient(NetworkCompiler.deadLinksOf(call), present);
      // An automatic rollback brings back what draining would have let stay.
      boolean isAutomatic = Rollback.isReserved(call.getRequestId()) || call.hasCompile();
      Fabric fabric = isAutomatic ? files.fabric().undrained() : files.fabric();
      commit = FileCommit.keepingBlocks(kept.text(), network, fabric, limits, then, present);
    } catch (NetworkException clash) {
      throw new OverwriteException(
          "%s can't take the machines that edits have brought since. %s"
              .formatted(version, clash.getMessage()));
    }
    Provenance.Builder provenance = TenantFiles.storing(kept.text(), plain.toBuilder());
    kept.warning(files.tenant().value()).ifPresent(provenance::addWarnings);
    return NetworkCompiler.compiledAt(level, commit.policy(), provenance, commit.warnings());
  }

  /**
   * An edit that passes a confirm window must not be what stops its rollback.
   *
   * @param edited the tenant's file after it
   */
  static void requireWayBack(
      Rollback window,
      String edited,
      List<String> endpoints,
      Call call,
      int level,
      TenantFiles files) {
    try {
      TenantState then = files.stateAt(window.to());
      var since = new HashSet<>(files.endpointsEditedAfter(window.unconfirmed()));
      since.addAll(endpoints);
      KeptEdits kept = KeptEdits.inRollback(then.file(), edited, since);
      if (!kept.leavesAsItIs(then.file())) {
        keeping(kept, then, Provenance.getDefaultInstance(), call, level, files);
      }
    } catch (OverwriteException | NetworkException why) {
      throw new Refused(
          Refusal.Reason.CONFLICT,
          "version %s awaits confirmation, and its rollback could not keep this edit: %s. Wait for the rollback, or run: hitless confirm %s"
              .formatted(window.unconfirmed(), why.getMessage(), files.tenant()));
    }
  }
}
