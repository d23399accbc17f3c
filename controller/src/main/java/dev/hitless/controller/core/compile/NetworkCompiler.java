package dev.hitless.controller.core.compile;

import dev.hitless.ledger.state.Blocker;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.apply.EditCommit;
import dev.hitless.network.apply.EndedLeases;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.LostConditions;
import dev.hitless.network.apply.OtherChanges;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.KeptEdits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkSearch;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What a call with a network file comes to. It reads only immutable values and the archive. */
public final class NetworkCompiler {
  private static final int MAX_WARNINGS = 20;

  /** Messages quote the file, and are stored. */
  private static final int LONGEST_MESSAGE = 1_000;

  private static final String NOT_ITS_SOURCE =
      "these rules are not what their source compiles to now, so they are stored without it, and the next network file will need --overwrite";

  static final String OVERWRITE = "add --overwrite, or in the API \"overwrite\": true";

  private NetworkCompiler() {}

  /** A change, and what is stored with it. */
  public record Compiled(Change change, Provenance provenance) {}

  /** The file can't be applied. */
  public static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Refusal.Reason reason;

    Refused(Refusal.Reason reason, String message) {
      super(shortened(message), null, false, false);
      this.reason = reason;
    }

    public Blocker obstacle() {
      return Blocker.lasting(reason, String.valueOf(getMessage()));
    }
  }

  /** Machines come and go whatever awaits confirmation, and say nothing about it. */
  public static boolean keepsWindow(Call call) {
    return call.getCompile().getOnlyEndpoints() && call.getConfirmWithinMs() == 0;
  }

  /** Its paths go around the {@code dead} links, each of which is given by either end. */
  public static Compiled compile(Call call, int level, TenantFiles files, Set<Port> dead) {
    return call.getCompile().getEdit().isEmpty()
        ? refusing(
            "To apply the file all the same, " + OVERWRITE,
            () -> Leeway.compile(call, files, () -> file(call, level, files, dead)))
        : refusing(
            "Undo those changes, or apply the file with --overwrite, and then edit it",
            () -> Leeway.compile(call, files, () -> edit(call, level, files, dead)));
  }

  /** Turns whatever goes wrong into a refusal. The advice is for what would be overwritten. */
  static <T> T refusing(String advice, Supplier<T> work) {
    try {
      return work.get();
    } catch (Refused refused) {
      throw refused;
    } catch (NetworkException | InvalidPolicyException mistake) {
      throw new Refused(Refusal.Reason.INVALID, String.valueOf(mistake.getMessage()));
    } catch (OverwriteException undoes) {
      throw new Refused(
          Refusal.Reason.CONFLICT, undoes.getMessage() + (advice.isEmpty() ? "" : ". " + advice));
    } catch (RuntimeException bug) {
      // It would otherwise stop each owner in turn, as the client sends the file again.
      throw new Refused(
          Refusal.Reason.INVALID,
          "the network could not be compiled. Please report this bug: " + bug);
    }
  }

  private static Compiled file(Call call, int level, TenantFiles files, Set<Port> dead) {
    Compile how = call.getCompile();
    TenantState state = files.state();
    if (how.getAgain() && state.file().isEmpty()) {
      throw new Refused(
          Refusal.Reason.INVALID,
          "the history of " + files.tenant() + " has no network file to compile again");
    }
    String name = how.getFileName().isEmpty() ? "network" : how.getFileName();
    String text = how.getAgain() ? state.file() : call.getProvenance().getSource();
    Provenance.Builder provenance = call.getProvenance().toBuilder();
    KeptEdits kept =
        Feature.FILE_EDITS.isOnAt(level) && !how.getAgain() && !how.getOverwrite()
            ? keptIn(call, name, state)
            : KeptEdits.none(text);
    RuleForm form = formFor(call, level, files);
    Network network =
        kept.read(name, text, (as, it) -> form.apply(read(how, as, it, level, state)));
    if (!network.tenant().equals(files.tenant())) {
      throw network
          .start()
          .error("the file is for tenant %s, and was sent to %s", network.tenant(), files.tenant());
    } else if (kept.undone().isPresent()) {
      throw new OverwriteException(
          "%s would undo %s. Read the file again: hitless get %s --source"
              .formatted(name, kept.undone().get(), files.tenant()));
    }
    text = kept.text();
    kept.warning(files.tenant().value()).ifPresent(provenance::addWarnings);
    PathLimits limits =
        (how.getAgain() ? PathLimits.strict(dead) : PathLimits.lenient(dead, state.policy()))
            .without(takenPortsOf(call));
    FileCommit commit =
        how.getOverwrite()
            ? FileCommit.overwriting(text, network, files.fabric(), limits, state)
            : FileCommit.of(text, network, files.fabric(), limits, state);
    Change policy = commit.policy();
    if (Feature.ENDED_LEASES.isOnAt(level)) {
      Policy before = state.policy();
      policy =
          (how.getOverwrite() ? EndedLeases.givenBy(before) : EndedLeases.allOf(before))
              .addTo(policy);
    }
    return Feature.FILE_EDITS.isOnAt(level)
        ? compiledAt(
            form.level(),
            policy,
            TenantFiles.storing(commit.source(), provenance),
            commit.warnings())
        : new Compiled(policy, warning(provenance.setSource(commit.source()), commit.warnings()));
  }

  private static Network read(Compile how, String name, String text, int level, TenantState state) {
    if (how.getAgain()) {
      return NetworkReader.readStored(name, text);
    }
    return Feature.FILE_EDITS.isOnAt(level)
        ? NetworkReader.readAfter(state.file(), name, text)
        : NetworkReader.readBelowLevel11(name, text);
  }

  private static RuleForm formFor(Call call, int level, TenantFiles files) {
    var form = new RuleForm(level);
    return call.getCompile().getSpares() ? form.orThatOf(files.state(), files.fabric()) : form;
  }

  /**
   * A base alone shows nothing: a program may give one with a file that has only the rules, and
   * during a confirm window the command line gives one by itself.
   */
  private static KeptEdits keptIn(Call call, String name, TenantState state) {
    String text = call.getProvenance().getSource();
    boolean knowsOfEdits =
        CopyMark.isCurrent(text, state.file())
            || (call.hasBaseVersion()
                && !state.awaitsConfirmation()
                && !CopyMark.isOfAnEarlierVersion(text)
                && KeptEdits.areShownIn(name, text, state.file()));
    return knowsOfEdits
        ? KeptEdits.inCopy(name, text, state.file())
        : KeptEdits.inFile(name, text, state.file());
  }

  private static Compiled edit(Call call, int level, TenantFiles files, Set<Port> dead) {
    FileEdit edit = FileEdit.parse(call.getCompile().getEdit());
    EditableFile file =
        files
            .editable()
            .orElseThrow(
                () ->
                    new Refused(
                        Refusal.Reason.INVALID,
                        "tenant %s has no network file to edit. Apply one first, if only \"{tenant: %<s, endpoints: {}}\""
                            .formatted(files.tenant())));
    boolean isCompiled = files.isCompiledAt(level);
    Optional<OtherChanges> others =
        !isCompiled && edit.onlyRemovesEndpoints() && Feature.NOTED_FILE_RULES.isOnAt(level)
            ? OtherChanges.of(files.state(), files.fabric())
            : Optional.empty();
    RuleForm form =
        others.isPresent()
            ? new RuleForm(level).orThatOf(others.get().without(), files.fabric())
            : formFor(call, level, files);
    EditCommit commit =
        EditCommit.of(
            file,
            edit,
            form,
            files.fabric(),
            PathLimits.lenient(dead, files.policy()).without(takenPortsOf(call)),
            files.policy(),
            isCompiled,
            () -> others.map(OtherChanges::without).orElseGet(files::state));
    List<String> endpoints = file.text().endpointsChangedBy(edit);
    Provenance.Builder provenance = files.storing(commit.file(), call.getProvenance().toBuilder());
    provenance
        .getFileBuilder()
        .setOnlyEndpoints(call.getCompile().getOnlyEndpoints())
        .addAllEndpoints(endpoints);
    if (others.isPresent()) {
      provenance.getFileBuilder().setRulesOf(0);
      return new Compiled(
          others.get().editsTo(commit.change(), files.fabric()),
          warning(provenance, commit.warnings()));
    }
    return compiledAt(form.level(), commit.change(), provenance, commit.warnings());
  }

  /** Rules that learn open connections depend on the tenant's past, and not only on its file. */
  static Compiled compiledAt(
      int level, Change change, Provenance.Builder provenance, List<String> warnings) {
    boolean learns = change.replace() && Compiler.learnsOpenConnections(change);
    provenance.getFileBuilder().setCompiledAt(learns ? 0 : level);
    return new Compiled(change, warning(provenance, warnings));
  }

  private static Provenance warning(Provenance.Builder provenance, List<String> warnings) {
    return provenance
        .addAllWarnings(
            warnings.stream().limit(MAX_WARNINGS).map(NetworkCompiler::shortened).toList())
        .build();
  }

  private static Set<Port> takenPortsOf(Call call) {
    return call.getTakenPortsList().stream().map(FabricSpecs::port).collect(Collectors.toSet());
  }

  /** If not, it doesn't matter to that call which links are down. */
  public static boolean mayChoosePaths(Call call) {
    return call.hasCompile()
        || call.hasRollbackTo()
        || call.getReroutedVersion() != 0
        || mayClaimFile(call);
  }

  /** Whether it is a change in JSON whose source may be a network file. */
  public static boolean mayClaimFile(Call call) {
    return !call.hasCompile()
        && !call.hasRollbackTo()
        && NetworkSearch.mayBeNetwork(call.getProvenance().getSource());
  }

  /**
   * Such a change would pass for compiled, and the next file would undo it. So it keeps that source
   * only if it is.
   */
  public static Provenance withTrueSource(
      Call call, Policy result, int level, TenantFiles files, Set<Port> dead) {
    Provenance.Builder claimed = call.getProvenance().toBuilder();
    String source = claimed.getSource();
    boolean notesFiles = Feature.FILE_EDITS.isOnAt(level);
    try {
      if (!new NetworkSearch(call.getTenant()).isNetwork(source)) {
        return claimed.build();
      }
      TenantState state = files.state();
      requireWholePlan(call, state.policy(), result, files.fabric());
      if (!notesFiles && NetworkReader.needOfLevel11("the source", source).isPresent()) {
        return claimed.clearSource().addWarnings(NOT_ITS_SOURCE).build();
      }
      // A saved plan brings the file as it was written, and the rules of what that keeps too.
      List<String> texts =
          notesFiles
              ? List.of(
                  KeptEdits.inFile("the source", source, state.file()).text(),
                  KeptEdits.inCopy("the source", source, state.file()).text())
              : List.of(source);
      for (String text : texts.stream().distinct().toList()) {
        if (CompiledPolicies.comeFrom(text, result, state, files.fabric(), dead)) {
          return (notesFiles ? TenantFiles.storing(text, claimed) : claimed).build();
        }
      }
    } catch (Refused refused) {
      throw refused;
    } catch (RuntimeException _) {
      // A bug in the compiler must not stop each owner in turn.
    }
    return claimed.clearSource().addWarnings(NOT_ITS_SOURCE).build();
  }

  /** A saved plan has a base and replaces nothing. Other programs may compile as they like. */
  private static void requireWholePlan(Call call, Policy before, Policy result, Fabric fabric) {
    if (call.hasBaseVersion()
        && !call.getChange().getReplace()
        && LostConditions.inPlanOf(call.getProvenance().getSource(), before, result, fabric)
                .orElse(null)
            instanceof MatchField lost) {
      throw new Refused(
          Refusal.Reason.INVALID,
          "this plan's rules have lost the field %s, and would let more through than its file. Save it again with the command of the cluster's release"
              .formatted(lost.jsonName()));
    }
  }

  private static String shortened(String message) {
    int half = LONGEST_MESSAGE / 2;
    return message.length() <= LONGEST_MESSAGE
        ? message
        : message.substring(0, half) + "..." + message.substring(message.length() - half);
  }
}
