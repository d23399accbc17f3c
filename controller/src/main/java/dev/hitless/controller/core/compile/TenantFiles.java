package dev.hitless.controller.core.compile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Reserved;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.StoredFiles.Noted;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.apply.EditCommit;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.source.EditableFile;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Sha256;
import dev.hitless.wire.ledger.FileNote;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's network files, as one job sees them: those of its history, and then the one that the
 * job has drafted last. It reads nothing until it is asked.
 */
public final class TenantFiles {
  /** A file is stored whole again once that costs no more than this for each edit since. */
  private static final int CHARACTERS_PER_EDIT = 2 << 10;

  /** Bounds the steps that a read of a file takes. */
  private static final int MOST_SPLICED_VERSIONS = 500;

  private final Tenant tenant;
  private final Archive archive;
  private final Fabric fabric;
  private final ParsedFiles parsedFiles;

  private final Set<String> draftedEndpoints = new HashSet<>();

  /** Each is made by undoing all later steps. */
  private final Map<Version, Optional<Policy>> earlierPolicies = new HashMap<>();

  private Policy policy;
  private Optional<Rollback> window;
  private Reserved reserved;
  private boolean isTrial;
  private boolean awaitsConfirmation;
  private @Nullable Noted drafted;
  private @Nullable TenantState state;

  /** The present file, if it has been read and its text is exactly the stored one. */
  private @Nullable EditableFile parsed;

  private @Nullable EditableFile edited;

  public TenantFiles(Tenant tenant, Archive archive, Fabric fabric, ParsedFiles parsedFiles) {
    this.tenant = tenant;
    this.archive = archive;
    this.fabric = fabric;
    this.parsedFiles = parsedFiles;
    policy = tenant.committed();
    window = tenant.rollback();
    reserved = tenant.forRollback();
    awaitsConfirmation = window.isPresent();
  }

  /** As they would be after the edit that has just been compiled, to try the rollback on. */
  public TenantFiles tryingOut(Call edit, Policy result, Provenance provenance) {
    var trial = new TenantFiles(tenant, archive, fabric, parsedFiles);
    window.ifPresent(due -> trial.earlierPolicies.put(due.to(), policyAt(due.to())));
    trial.draftedEndpoints.addAll(draftedEndpoints);
    trial.edited = edited;
    trial.isTrial = true;
    trial.onDrafted(edit, result, provenance);
    return trial;
  }

  /** Whether a refusal of the automatic rollback would only refuse an edit. */
  boolean isTrial() {
    return isTrial;
  }

  /** What is reserved for the rollback, after the edits that have been drafted. */
  public Reserved reserved() {
    return reserved;
  }

  public void onReserved(Reserved now) {
    reserved = now;
  }

  /**
   * An edit of machines that has yet to be committed, with its file unless that is stored whole.
   */
  public record Start(Policy result, Provenance provenance, Optional<EditableFile> file) {}

  /** Empty if the edit's file is not at hand. */
  public static Optional<Start> after(
      TenantId tenant, Policy result, Provenance edit, ParsedFiles parsedFiles) {
    return Optional.of(
            new Start(result, edit, parsedFiles.find(tenant, edit.getFile().getDigest())))
        .filter(start -> start.file().isPresent() || !edit.getSource().isEmpty());
  }

  /** What follows goes on top of that edit, and no confirm window is open. */
  public void goOnFrom(Start start) {
    policy = start.result();
    drafted = new Noted(policy.version(), start.provenance());
    parsed = start.file().orElse(null);
  }

  /** What follows goes on top of the file that the call has just been compiled to. */
  public void onDrafted(Call call, Policy result, Provenance provenance) {
    policy = result;
    drafted = new Noted(result.version(), provenance);
    draftedEndpoints.addAll(provenance.getFile().getEndpointsList());
    parsed = edited;
    edited = null;
    state = null;
    if (!NetworkCompiler.keepsWindow(call)) {
      window = Optional.empty();
      awaitsConfirmation = call.getConfirmWithinMs() != 0;
    }
  }

  TenantId tenant() {
    return tenant.id();
  }

  Fabric fabric() {
    return fabric;
  }

  Policy policy() {
    return policy;
  }

  /** The rollback that is due if nothing confirms the tenant's committed versions. */
  public Optional<Rollback> window() {
    return window;
  }

  boolean hasNotedFiles() {
    return archive.files().hasAny(tenant);
  }

  private Optional<Noted> last() {
    return Optional.ofNullable(drafted).or(() -> archive.files().last(tenant));
  }

  public TenantState state() {
    if (state == null && drafted != null) {
      String text = parsed == null ? drafted.provenance().getSource() : parsed.text().text();
      Policy compiled = drafted.note().hasRulesOf() ? Policy.NONE : policy;
      state = new TenantState(policy, text, compiled, awaitsConfirmation);
    } else if (state == null) {
      state = stateOf(policy, awaitsConfirmation);
    }
    return state;
  }

  TenantState stateAt(Version version) {
    return stateOf(requirePolicyAt(version), false);
  }

  /**
   * @throws InvalidPolicyException if the history doesn't have it
   */
  public Policy requirePolicyAt(Version version) {
    return policyAt(version).orElseThrow(() -> notInHistory(version.value(), tenant.id()));
  }

  private Optional<Policy> policyAt(Version version) {
    return earlierPolicies.computeIfAbsent(version, _ -> archive.policyAt(tenant, version));
  }

  private static InvalidPolicyException notInHistory(int version, TenantId tenant) {
    return new InvalidPolicyException(
        "version %s is not in the history. See what is: hitless history %s"
            .formatted(Integer.toUnsignedString(version), tenant));
  }

  private TenantState stateOf(Policy then, boolean isUnconfirmed) {
    StoredFile file = fileAt(then.version());
    Optional<Policy> compiled =
        versionWithRulesOf(file)
            .flatMap(
                version -> version.equals(then.version()) ? Optional.of(then) : policyAt(version));
    var found =
        new TenantState(
            then, file.text(), compiled.orElse(Policy.NONE), isUnconfirmed, file.lastApplied());
    // Where the ledger can't tell what else has changed, only compiling the file again does.
    return compiled.isEmpty()
            && Stream.of(fabric, fabric.undrained())
                .distinct()
                .anyMatch(on -> CompiledPolicies.comeFrom(file.text(), then, found, on, Set.of()))
        ? new TenantState(then, file.text(), then, isUnconfirmed, file.lastApplied())
        : found;
  }

  /** One that had that file's rules and blocks alone. It may have left the history. */
  private Optional<Version> versionWithRulesOf(StoredFile file) {
    var version = new Version(file.version());
    if (version.equals(Version.NONE)) {
      return Optional.of(version);
    }
    return switch (archive.files().noteOf(tenant, version).orElse(null)) {
      case FileNote note when note.hasRulesOf() ->
          Optional.of(new Version(note.getRulesOf())).filter(each -> !each.equals(Version.NONE));
      case null, default ->
          archive.files().oldestWithRulesOf(tenant, version).or(() -> Optional.of(version));
    };
  }

  StoredFile fileAt(Version latest) {
    return fileAt(tenant, archive, latest);
  }

  /** The last file of any version after that one, even if a rollback has since left it behind. */
  String lastFileAfter(Version version) {
    return Stream.iterate(tenant.version(), version::isBefore, at -> archive.before(tenant, at))
        .filter(at -> archive.files().noteOf(tenant, at).isPresent())
        .findFirst()
        .map(at -> fileAt(at).text())
        .orElse("");
  }

  /** The tenant's last network file as of that version. */
  public static StoredFile fileAt(Tenant tenant, Archive archive, Version latest) {
    return archive
        .files()
        .last(tenant)
        .filter(file -> !latest.isBefore(file.version()))
        .flatMap(file -> archive.files().withSource(tenant, file))
        .map(file -> new StoredFile(file.version().value(), file.provenance().getSource()))
        .orElseGet(() -> searchFrom(tenant, archive, latest));
  }

  private static StoredFile searchFrom(Tenant tenant, Archive archive, Version latest) {
    Stream<StoredFile.Past> history =
        Stream.iterate(
                latest, version -> version.value() > 0, version -> archive.before(tenant, version))
            .map(version -> archive.provenance(tenant, version).map(each -> past(version, each)))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow);
    Stream<StoredFile.Past> kept =
        Stream.of(tenant)
            .flatMap(_ -> archive.files().lastKept(tenant).stream())
            .map(file -> past(file.version(), file.provenance()));
    return StoredFile.lastIn(tenant.id().value(), Stream.concat(history, kept));
  }

  private static StoredFile.Past past(Version version, Provenance made) {
    return new StoredFile.Past(
        version.value(),
        made.hasRollbackTo() ? OptionalInt.of(made.getRollbackTo()) : OptionalInt.empty(),
        made::getSource,
        made.hasFile());
  }

  /** The names of those that edits have set or removed. The version must be in the history. */
  Set<String> endpointsEditedAfter(Version version) {
    var names = new HashSet<>(draftedEndpoints);
    for (Version at = tenant.version(); version.isBefore(at); at = archive.before(tenant, at)) {
      archive
          .storedProvenance(tenant, at)
          .ifPresent(made -> names.addAll(made.getFile().getEndpointsList()));
    }
    return names;
  }

  /** The level at which that version's own file gives its policy; 0 if that is not known. */
  int compiledAt(Version version) {
    return archive
        .storedProvenance(tenant, version)
        .map(made -> made.getFile().getCompiledAt())
        .orElse(0);
  }

  /** The same for the present file, which may be a draft. */
  int compiledAtOfLast() {
    return last().map(file -> file.note().getCompiledAt()).orElse(0);
  }

  /** Whether the policy is what the present file compiles to at that level, apart from blocks. */
  boolean isCompiledAt(int level) {
    return last()
        .filter(file -> file.note().getCompiledAt() == level)
        .filter(
            file ->
                file.version().equals(policy.version())
                    || archive
                        .policyAt(tenant, file.version())
                        .filter(then -> then.switchesThatDifferFrom(policy).isEmpty())
                        .isPresent())
        .isPresent();
  }

  /** The present file. Empty if the tenant has none. */
  Optional<EditableFile> editable() {
    Optional<ByteString> digest = last().map(file -> file.note().getDigest());
    if (parsed == null) {
      parsed = digest.flatMap(each -> parsedFiles.find(tenant.id(), each)).orElse(null);
    }
    if (parsed != null || state().file().isEmpty()) {
      return Optional.ofNullable(parsed);
    }
    String stored = state().file();
    EditableFile file = EditableFile.read(EditCommit.FILE, CopyMark.takenFrom(stored));
    if (digest.isPresent() && file.text().text().equals(stored)) {
      parsed = file;
      parsedFiles.add(tenant.id(), digest.get(), file);
    }
    return Optional.of(file);
  }

  /** Enters a file that was edited from the present one, by its splices if that is cheaper. */
  Provenance.Builder storing(EditableFile file, Provenance.Builder into) {
    Noted base = last().orElse(null);
    int most = Math.min(MOST_SPLICED_VERSIONS, file.text().length() / CHARACTERS_PER_EDIT);
    if (parsed == null || base == null || base.note().getDepth() >= most) {
      storing(file.text().text(), into);
    } else {
      FileNote.Builder note =
          into.getFileBuilder()
              .setSplicedFrom(base.version().value())
              .setDepth(base.note().getDepth() + 1);
      file.text()
          .splicesFrom(parsed.text())
          .forEach(
              each ->
                  note.addSplicesBuilder()
                      .setAt(each.at())
                      .setRemoved(each.removed())
                      .setInserted(each.inserted()));
      note.setDigest(
          ByteString.copyFrom(
              Sha256.of(base.note().getDigest().toByteArray(), note.build().toByteArray())));
    }
    edited = file;
    parsedFiles.add(tenant.id(), into.getFile().getDigest(), file);
    return into;
  }

  /** Enters a whole file. */
  static Provenance.Builder storing(String text, Provenance.Builder into) {
    return into.setSource(text)
        .setFile(
            FileNote.newBuilder().setDigest(ByteString.copyFrom(Sha256.of(text.getBytes(UTF_8)))));
  }
}
