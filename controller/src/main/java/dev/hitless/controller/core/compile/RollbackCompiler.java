package dev.hitless.controller.core.compile;

import dev.hitless.controller.core.compile.NetworkCompiler.Compiled;
import dev.hitless.controller.core.compile.NetworkCompiler.Refused;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.EarlierConnections;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.KeptCovers;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.util.Optional;
import java.util.Set;

/** What a rollback does about its tenant's network file. Machines don't go back with the rules. */
public final class RollbackCompiler {
  private final Call call;
  private final int level;
  private final TenantFiles files;
  private final Set<Port> deadLinks;
  private final TenantState then;
  private final Set<String> edited;

  private RollbackCompiler(
      Call call, int level, TenantFiles files, Set<Port> deadLinks, Version target) {
    this.call = call;
    this.level = level;
    this.files = files;
    this.deadLinks = deadLinks;
    then = files.stateAt(target);
    edited = keptBy(call, target, files);
  }

  /**
   * @param plain the return to exactly that version, or to its file on other paths
   * @throws Refused if that version can't take what edits have done to endpoints since
   */
  public static Compiled compile(
      Call call, Compiled plain, int level, TenantFiles files, Set<Port> deadLinks) {
    var target =
        new Version(call.hasRollbackTo() ? call.getRollbackTo() : call.getReroutedVersion());
    if (!Feature.FILE_EDITS.isOnAt(level)
        || (!files.isTrial() && (target.equals(Version.NONE) || !files.hasNotedFiles()))) {
      return plain;
    }
    return NetworkCompiler.refusing(
        isAutomatic(call) ? "" : "To go back all the same, " + NetworkCompiler.OVERWRITE,
        () ->
            Effort.onStoredFiles(
                () -> new RollbackCompiler(call, level, files, deadLinks, target).compile(plain)));
  }

  private static boolean isAutomatic(Call call) {
    return Rollback.isReserved(call.getRequestId());
  }

  /** An automatic rollback undoes its own version whole, even if that was an edit. */
  private static Set<String> keptBy(Call call, Version target, TenantFiles files) {
    if (isAutomatic(call)) {
      return files
          .window()
          .map(window -> files.endpointsEditedAfter(window.unconfirmed()))
          .orElse(Set.of());
    }
    return call.getUndoesEdits() ? Set.of() : files.endpointsEditedAfter(target);
  }

  private Compiled compile(Compiled plain) {
    KeptEdits kept = KeptEdits.inRollback(then.file(), fileOfTheEdits(), edited);
    if (then.file().isEmpty()) {
      kept.undone().or(this::removalThatMayBeUndone).ifPresent(this::refuseForLackOfAFile);
      return plain;
    }
    TenantState covered = edited.isEmpty() ? then : KeptCovers.addTo(then, files.state(), edited);
    if (!kept.text().equals(then.file()) || !covered.equals(then) || isOutdated()) {
      Compiled again = compiledAgain(kept, covered, plain.provenance());
      // An edit that had no room for its exact entries has reserved none for them either.
      return isAutomatic(call) && !edited.isEmpty() && files.compiledAtOfLast() == 0
          ? Leeway.sparingThoseOf(then.policy(), again, files.fabric())
          : again;
    }
    Change policy = EarlierConnections.inRollback(plain.change(), then.file(), files::state);
    return new Compiled(
        policy, call.hasRollbackTo() ? withItsFile(plain.provenance()) : plain.provenance());
  }

  /** What edits have done outlasts a deletion, and a return to a version without a file. */
  private String fileOfTheEdits() {
    if (edited.isEmpty()) {
      return "";
    }
    String present = files.state().file();
    return present.isEmpty() && !then.file().isEmpty()
        ? files.lastFileAfter(then.policy().version())
        : present;
  }

  /** Without a file, nothing says whose the attachments are that would come back. */
  private Optional<String> removalThatMayBeUndone() {
    boolean bringsAnAttachment =
        then.policy().edges().stream()
            .anyMatch(
                id ->
                    then.policy().sliceOn(id).attachments().stream()
                        .anyMatch(
                            at -> !files.policy().sliceOn(id).hasAttachment(at.port(), at.vlan())));
    return bringsAnAttachment && !edited.isEmpty() && (files.isTrial() || !isAutomatic(call))
        ? KeptEdits.firstRemoved(
                files.isTrial()
                    ? files.state().file()
                    : files.lastFileAfter(then.policy().version()),
                edited)
            .map("the removal of "::concat)
        : Optional.empty();
  }

  private void refuseForLackOfAFile(String undone) {
    throw new OverwriteException(
        "%s has no network file, so going back would undo %s".formatted(nameOfVersion(), undone));
  }

  /** An automatic rollback has room for its version's own rules, and the alarm then tells. */
  private boolean isOutdated() {
    return !isAutomatic(call)
        && !call.getUndoesEdits()
        && CompiledPolicies.differOnlyInBlocks(then)
        && (CompiledPolicies.areOutdated(then, files.fabric())
            || new RuleForm(level).orThatOf(then, files.fabric()).level() < level);
  }

  /** So that the tenant's file is found without a search, also once its history has gone. */
  private Provenance withItsFile(Provenance plain) {
    Provenance.Builder provenance = TenantFiles.storing(then.file(), plain.toBuilder());
    if (CompiledPolicies.differOnlyInBlocks(then)) {
      provenance.getFileBuilder().setCompiledAt(files.compiledAt(then.policy().version()));
    } else if (Feature.NOTED_FILE_RULES.isOnAt(level)) {
      provenance.getFileBuilder().setRulesOf(then.compiled().version().value());
    } else {
      return plain;
    }
    return provenance.build();
  }

  private Compiled compiledAgain(KeptEdits kept, TenantState covered, Provenance plain) {
    TenantState present = files.state();
    RuleForm form =
        isAutomatic(call)
            ? new RuleForm(level).orThatOf(then, files.fabric())
            : new RuleForm(level);
    FileCommit commit;
    try {
      Network network =
          form.apply(NetworkReader.readStored(nameOfVersion(), kept.text()).among(files.fabric()));
      var limits =
          PathLimits.lenient(deadLinks, present.policy())
              .without(CompiledPolicies.portsPassedOverBy(then.policy()));
      // An automatic rollback brings back what draining would have let stay.
      Fabric fabric = isAutomatic(call) ? files.fabric().undrained() : files.fabric();
      commit = FileCommit.keepingBlocks(kept.text(), network, fabric, limits, covered, present);
    } catch (NetworkException clash) {
      throw new OverwriteException(
          (edited.isEmpty()
                  ? "%s has outdated rules, and its file can't be compiled again. %s"
                  : "%s can't take the machines that edits have brought since. %s")
              .formatted(nameOfVersion(), clash.getMessage()));
    }
    Provenance.Builder provenance = TenantFiles.storing(kept.text(), plain.toBuilder());
    kept.warning(files.tenant().value()).ifPresent(provenance::addWarnings);
    return NetworkCompiler.compiledAt(form.level(), commit.policy(), provenance, commit.warnings());
  }

  private String nameOfVersion() {
    return "version " + then.policy().version();
  }
}
