package dev.hitless.ledger.state;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.FileNote;
import dev.hitless.wire.ledger.FileSplice;
import dev.hitless.wire.ledger.HistoryUsage;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The network files in tenants' histories. An edit stores only its splices, and a tenant's last
 * file outlives the steps that brought it. Any thread may read them.
 */
public final class StoredFiles {
  /** A file, and the version that was committed with it. Its source may be left out. */
  public record Noted(Version version, Provenance provenance) {
    public FileNote note() {
      return provenance.getFile();
    }
  }

  private final Store store;
  private final HistoryBudget budget;

  StoredFiles(Store store, HistoryBudget budget) {
    this.store = store;
    this.budget = budget;
  }

  /** Whether the tenant has ever been given a file at a level that notes them. */
  public boolean hasAny(Tenant tenant) {
    return budget.usage(tenant.number()).getHasFiles();
  }

  /** The tenant's file, which alone may be spliced. Empty if only a search can find one. */
  public Optional<Noted> last(Tenant tenant) {
    var version = new Version(budget.usage(tenant.number()).getLastFile());
    return version.equals(Version.NONE) || tenant.version().isBefore(version)
        ? Optional.empty()
        : stored(tenant.number(), version).map(provenance -> new Noted(version, provenance));
  }

  /** Empty if that version brought no file, or its file is no longer kept. */
  public Optional<FileNote> noteOf(Tenant tenant, Version version) {
    return stored(tenant.number(), version).filter(Provenance::hasFile).map(Provenance::getFile);
  }

  /** With its source, the last file whose step has left the history. */
  public Optional<Noted> lastKept(Tenant tenant) {
    return lastKeptVersion(tenant)
        .flatMap(version -> stored(tenant.number(), version).map(made -> new Noted(version, made)))
        .flatMap(file -> withSource(tenant, file));
  }

  /** Empty only if the history has been trimmed past that file while it was being read. */
  public Optional<Noted> withSource(Tenant tenant, Noted file) {
    return withSource(tenant.number(), file.provenance())
        .map(made -> new Noted(file.version(), made));
  }

  /**
   * For a file whose version has left the history, the oldest version that is left, if it is known
   * that only blocks came between the two.
   */
  public Optional<Version> oldestWithRulesOf(Tenant tenant, Version file) {
    HistoryUsage usage = budget.usage(tenant.number());
    return Optional.of(new Version(usage.getTrimmedThrough()))
        .filter(_ -> usage.getTrimmedAtItsFile())
        .filter(_ -> lastKeptVersion(tenant).equals(Optional.of(file)));
  }

  private Optional<Version> lastKeptVersion(Tenant tenant) {
    return keysOfKept(store, tenant.number()).stream()
        .map(Keys::versionOfStep)
        .reduce(Version::max);
  }

  /** Whether the rules are those of the last file after that step, apart from blocks. */
  static boolean isAtItsFileAfter(Step step, boolean wasBefore) {
    Provenance made = step.getProvenance();
    if (made.hasFile()) {
      return !made.getFile().hasRulesOf();
    }
    return wasBefore
        && !made.hasRollbackTo()
        && PackedChanges.unpack(step.getDifference()).edits().values().stream()
            .flatMap(edit -> Stream.of(edit.delete(), edit.put()))
            .allMatch(
                entries ->
                    entries.attachmentCount() == 0
                        && entries.rules().stream().allMatch(Rule::isBlock));
  }

  static List<byte[]> keysOfKept(Store store, TenantNumber tenant) {
    var keys = new ArrayList<byte[]>();
    store.scan(
        Keys.keptFile(tenant, Version.NONE),
        Keys.keptFile(tenant, new Version(Integer.MAX_VALUE)),
        (key, _) -> keys.add(key));
    return keys;
  }

  Optional<Provenance> withSource(TenantNumber tenant, Provenance made) {
    var notes = new ArrayDeque<FileNote>();
    Provenance whole = made;
    while (whole.getFile().getSplicedFrom() != 0) {
      notes.addFirst(whole.getFile());
      whole = stored(tenant, new Version(whole.getFile().getSplicedFrom())).orElse(null);
      if (whole == null) {
        return Optional.empty();
      }
    }
    if (notes.isEmpty()) {
      return Optional.of(made);
    }
    var text = new StringBuilder(whole.getSource());
    for (FileNote note : notes) {
      for (FileSplice each : note.getSplicesList()) {
        text.replace(each.getAt(), each.getAt() + each.getRemoved(), each.getInserted());
      }
    }
    return Optional.of(made.toBuilder().setSource(text.toString()).build());
  }

  private Optional<Provenance> stored(TenantNumber tenant, Version version) {
    return Optional.ofNullable(store.get(Keys.step(tenant, version)))
        .map(step -> Keys.parse(Step.parser(), step).getProvenance())
        .or(
            () ->
                Optional.ofNullable(store.get(Keys.keptFile(tenant, version)))
                    .map(kept -> Keys.parse(Provenance.parser(), kept)));
  }

  static HistoryUsage.Builder noting(HistoryUsage.Builder usage, Version version, Provenance made) {
    if (made.hasFile()) {
      return usage.setLastFile(version.value()).setHasFiles(true);
    }
    return made.hasRollbackTo() ? usage.clearLastFile() : usage;
  }

  /** Keeps, of the steps that leave a history in their order, what a later file may be made of. */
  static final class Trim {
    private final Store store;
    private final TenantNumber tenant;
    private final Map<Version, Provenance> kept = new LinkedHashMap<>();
    private boolean endsEarlier;

    Trim(Store store, TenantNumber tenant) {
      this.store = store;
      this.tenant = tenant;
    }

    void onTrimmed(Version version, Provenance made) {
      if (made.hasFile() ? made.getFile().getSplicedFrom() == 0 : made.hasRollbackTo()) {
        endsEarlier = true;
        kept.clear();
      }
      if (made.hasFile()) {
        kept.put(
            version,
            Provenance.newBuilder().setSource(made.getSource()).setFile(made.getFile()).build());
      }
    }

    void finish() {
      if (endsEarlier) {
        keysOfKept(store, tenant).forEach(store::delete);
      }
      kept.forEach(
          (version, file) -> store.put(Keys.keptFile(tenant, version), file.toByteArray()));
    }
  }
}
