package dev.hitless.controller.core.rollout;

import dev.hitless.controller.core.compile.Leeway;
import dev.hitless.controller.core.compile.NetworkCompiler;
import dev.hitless.controller.core.compile.NetworkCompiler.Compiled;
import dev.hitless.controller.core.compile.ParsedFiles;
import dev.hitless.controller.core.compile.RollbackCompiler;
import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.controller.core.links.UnusableLinks;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Rollback;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.Blocks;
import dev.hitless.network.apply.EndedLeases;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import dev.hitless.policy.WorkBudget;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a request comes to against one policy and fabric. All of it is worked out from immutable
 * values, so on any thread.
 */
sealed interface ResolvedChange {
  int STEPS_PER_SWITCH = 100;
  int STEPS_PER_WIDE_FLOW = 200;
  int BYTES_PER_STEP = 4;
  int BYTES_PER_SWITCH = 12;
  int MAX_ROLLBACK_BYTES = 63 << 20;

  /** Some twenty milliseconds, which a change that turns out not to fit may waste. */
  int STEPS_WITH_THE_DRAFT = 2_000_000;

  /** A fifth of a second, for which a network file may wait while later ones join its wave. */
  int STEPS_WITH_A_FILE = 20_000_000;

  int STEPS_PER_COMPILED_ENTRY = 400;
  int STEPS_PER_CHARACTER = 50;

  /**
   * What a draft was worked out against.
   *
   * @param next the version that it would make
   * @param links those that its paths go around. One that fails later doesn't outdate it
   */
  record Basis(Policy policy, Version next, Fabric fabric, int level, UnusableLinks links) {
    /** An automatic rollback has room only for the paths that were foreseen, so it avoids none. */
    Set<Port> linksAvoidedBy(Call call) {
      if (Rollback.isReserved(call.getRequestId())) {
        return Set.of();
      }
      return call.getCompile().getAgain() ? links.all() : links.avoided();
    }
  }

  Basis basis();

  /** Whether working it out again would give the same. */
  default boolean holdsFor(Basis now) {
    return now.policy().standsFor(basis().policy())
        && basis().next().equals(now.next())
        && basis().level() == now.level()
        && (basis().fabric() == now.fabric()
            || (this instanceof Edits edits
                && edits.wayBack().isEmpty()
                && Validation.isAlike(basis().fabric(), now.fabric(), edits.difference())));
  }

  record Invalid(Basis basis, Blocker obstacle) implements ResolvedChange {
    Invalid(Basis basis, String reason) {
      this(basis, Blocker.lasting(Refusal.Reason.INVALID, reason));
    }
  }

  /**
   * @param asked the request's change, unpacked
   * @param provenance with what it was compiled from; for a rollback, what that version was
   * @param difference the exact edits that it makes, which {@code packed} holds too
   * @param examined whether its rules have been found valid, or have yet to be looked at
   * @param wayBack for an edit that passes a confirm window
   */
  record Edits(
      Basis basis,
      Change asked,
      Provenance provenance,
      Change difference,
      PackedChange packed,
      Policy result,
      boolean examined,
      Optional<WayBack> wayBack)
      implements ResolvedChange {
    /** Takes as long as any change may. */
    ResolvedChange examine() {
      return examineBy(
          () -> Validation.examine(basis.fabric(), difference, result, Validation.MAX_STEPS));
    }

    /** Empty if the budget is too small. */
    Optional<ResolvedChange> examineWithin(WorkBudget budget) {
      try {
        return Optional.of(
            examineBy(() -> Validation.examine(basis.fabric(), difference, result, budget)));
      } catch (WorkBudget.ExhaustedException _) {
        return Optional.empty();
      }
    }

    private ResolvedChange examineBy(Runnable examination) {
      try {
        examination.run();
        return new Edits(basis, asked, provenance, difference, packed, result, true, wayBack);
      } catch (InvalidPolicyException invalid) {
        return new Invalid(basis, invalid.reason());
      }
    }

    /**
     * About what it holds that the committed policy doesn't: a copy of each slice it touches, and a
     * source that a rollback's call didn't bring.
     */
    long bytes() {
      long bytes = asked.byteCount() + 2 * difference.byteCount();
      for (SwitchId id : difference.edits().keySet()) {
        bytes += result.sliceOn(id).byteCount();
      }
      return bytes
          + wayBack.map(WayBack::bytes).orElse(0L)
          + (long) result.switches().size() * BYTES_PER_SWITCH
          + (long) provenance.getSource().length() * Character.BYTES;
    }

    int flowsAddedOn(SwitchId id) {
      return result.sliceOn(id).asFlows().minus(basis.policy().sliceOn(id).asFlows()).ruleCount();
    }

    Edits on(Basis alike) {
      var kept =
          new Basis(alike.policy(), alike.next(), alike.fabric(), alike.level(), basis.links());
      return new Edits(kept, asked, provenance, difference, packed, result, examined, wayBack);
    }

    Edits with(WayBack way) {
      return new Edits(
          basis, asked, provenance, difference, packed, result, examined, Optional.of(way));
    }

    /** For a change on top of it. */
    Basis basisOfNext() {
      return new Basis(
          result, result.version().plus(1), basis.fabric(), basis.level(), basis.links());
    }

    /** What its entries take in its step. */
    long recordedBytes() {
      return (long) packed.getSerializedSize() + wayBack.map(WayBack::recordedBytes).orElse(0);
    }

    /** Those on which it needs room, for itself or for its way back. */
    Set<SwitchId> switchesWithNeeds() {
      if (wayBack.isEmpty()) {
        return difference.edits().keySet();
      }
      var switches = new TreeSet<>(difference.edits().keySet());
      switches.addAll(wayBack.get().reserved().slices().keySet());
      return switches;
    }

    /** What other tenants hold on those switches. A lasting obstacle is preferred. */
    Optional<Blocker> obstacleOn(Collection<SwitchId> switches, Tenant tenant, Ledger ledger) {
      if (wayBack.isEmpty()) {
        return ledger.obstacleTo(tenant, result, switches);
      }
      return Stream.of(
              ledger.obstacleTo(
                  tenant,
                  result,
                  switches.stream().filter(difference.edits()::containsKey).toList()),
              ledger.obstacleToReserving(tenant, result, wayBack.get().reserved(), switches))
          .flatMap(Optional::stream)
          .min(Comparator.comparing(Blocker::passing));
    }
  }

  /**
   * Pays for {@link #of}, if the budget is enough. For a rollback or a network, which read the
   * disk, none is.
   */
  static boolean isAffordable(Call call, Policy base, WorkBudget budget) {
    PackedChange change = call.getChange();
    if (call.hasRollbackTo()
        || call.hasCompile()
        || call.getReroutedVersion() != 0
        || NetworkCompiler.mayClaimFile(call)
        || !budget.trySpend(
            (long) STEPS_PER_SWITCH * change.getEditsCount() + base.switches().size())) {
      return false;
    }
    long steps = change.getSerializedSize() / BYTES_PER_STEP;
    for (PackedEdit edit : change.getEditsList()) {
      steps += base.sliceOn(new SwitchId(edit.getSwitch())).size();
    }
    return budget.trySpend(steps + (change.getReplace() ? base.ruleCount() : 0))
        && budget.trySpend(STEPS_PER_WIDE_FLOW * wideFlowsOf(change, base))
        && !mayPutBlockBesideIpv6(change, base);
  }

  /** Only the archive tells whether its tenant has a network file. */
  private static boolean mayPutBlockBesideIpv6(PackedChange change, Policy base) {
    for (PackedEdit edit : change.getEditsList()) {
      var on = new SwitchId(edit.getSwitch());
      Slice slice = base.sliceOn(on);
      if (slice.hasIpv6Rules()
          && Blocks.mayNeedCopies(on, PackedChanges.unpack(edit.getPut()), slice)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A draft of the first, and of the later ones on top of it while that is cheap, so that they can
   * share its wave. No edit of machines goes on top of one with a window, since its way back needs
   * the history.
   */
  static List<ResolvedChange> inTurn(
      Call first,
      List<Call> later,
      Basis basis,
      Tenant tenant,
      Archive archive,
      TenantFiles files) {
    var budget = new WorkBudget(first.hasCompile() ? STEPS_WITH_A_FILE : STEPS_WITH_THE_DRAFT);
    Call previous = first;
    var drafts =
        new ArrayList<>(List.of(of(first, basis, tenant, archive, files).examinedIfValid(budget)));
    for (Call call : later) {
      if (!(drafts.getLast() instanceof Edits last
          && last.examined()
          && (previous.getConfirmWithinMs() == 0 || !NetworkCompiler.keepsWindow(call))
          && (!call.hasBaseVersion() || call.getBaseVersion() == last.result().version().value())
          && (previous.hasCompile() && call.hasCompile()
              ? budget.trySpend(stepsToCompile(call, last, files))
              : isAffordable(call, last.result(), budget)))) {
        break;
      }
      files.onDrafted(previous, last.result(), last.provenance());
      drafts.add(of(call, last.basisOfNext(), tenant, archive, files).examinedIfValid(budget));
      previous = call;
    }
    return drafts;
  }

  /**
   * A tenant's next file is usually as large as its last, and its next edit too. During a confirm
   * window, an edit's way back is compiled whole.
   */
  private static long stepsToCompile(Call call, Edits lastFile, TenantFiles files) {
    boolean isWhole = call.getCompile().getEdit().isEmpty() || files.window().isPresent();
    return (long) STEPS_PER_COMPILED_ENTRY
            * (isWhole ? lastFile.result().ruleCount() : lastFile.asked().entryCount())
        + (long) STEPS_PER_CHARACTER * call.getProvenance().getSource().length();
  }

  /** A flaw is left to be found again, since table space is judged first. */
  private ResolvedChange examinedIfValid(WorkBudget budget) {
    if (!(this instanceof Edits edits)) {
      return this;
    }
    return Validation.isPlainlyValid(basis().fabric(), edits.difference(), edits.result(), budget)
        ? edits.examineBy(() -> {})
        : edits.examineWithin(budget).filter(Edits.class::isInstance).orElse(this);
  }

  /** They are all made again for each slice that changes. */
  private static long wideFlowsOf(PackedChange change, Policy base) {
    long flows = 0;
    for (PackedEdit edit : change.getEditsList()) {
      flows +=
          base.sliceOn(new SwitchId(edit.getSwitch())).wideFlowCount()
              + PackedChanges.unpack(edit.getPut()).wideFlowCount();
    }
    return flows;
  }

  /**
   * The edits, examined only if an automatic rollback makes them. Only rollbacks, networks and
   * changes that bring one or a block read the archive.
   */
  static ResolvedChange of(
      Call call, Basis basis, Tenant tenant, Archive archive, ParsedFiles parsedFiles) {
    return of(
        call,
        basis,
        tenant,
        archive,
        new TenantFiles(tenant, archive, basis.fabric(), parsedFiles));
  }

  static ResolvedChange of(
      Call call, Basis basis, Tenant tenant, Archive archive, TenantFiles files) {
    try {
      Provenance provenance = call.getProvenance();
      Set<Port> dead = basis.linksAvoidedBy(call);
      Change asked;
      if (call.hasCompile()) {
        Compiled compiled = NetworkCompiler.compile(call, basis.level(), files, dead);
        asked = compiled.change();
        provenance = compiled.provenance();
      } else if (call.hasRollbackTo()) {
        asked = rewind(call.getRollbackTo(), files);
        var target = new Version(call.getRollbackTo());
        Provenance then = archive.provenance(tenant, target).orElse(provenance);
        provenance =
            provenance.toBuilder()
                .setSource(then.getSource())
                .setDeletes(provenance.getDeletes() || archive.wasDeletedAt(tenant, target))
                .build();
      } else {
        asked = PackedChanges.unpack(call.getChange(), basis.fabric());
      }
      if (call.hasRollbackTo() || call.getReroutedVersion() != 0) {
        Compiled compiled =
            RollbackCompiler.compile(
                call, new Compiled(asked, provenance), basis.level(), files, dead);
        asked = compiled.change();
        provenance = compiled.provenance();
      }
      boolean isAsSent = !call.hasCompile() && !call.hasRollbackTo() && !provenance.hasFile();
      Change difference =
          call.hasRollbackTo()
              ? Validation.differenceOfReturn(basis.fabric(), basis.policy(), asked)
              : Validation.difference(basis.fabric(), basis.policy(), asked);
      if (isAsSent) {
        difference =
            Blocks.completed(difference, basis.policy(), () -> !files.state().file().isEmpty());
      }
      if (isAsSent && call.getReroutedVersion() != 0) {
        requireAttachmentsOf(
            call.getReroutedVersion(), basis.policy().after(difference, basis.next()), files);
      }
      if (!call.hasCompile() && Feature.ENDED_LEASES.isOnAt(basis.level())) {
        difference = endingLeases(difference, asked, basis.policy());
      }
      PackedChange packed = pack(difference, call, provenance, basis.level());
      Policy result = basis.policy().after(difference, basis.next());
      if (isAsSent && NetworkCompiler.mayClaimFile(call)) {
        provenance = NetworkCompiler.withTrueSource(call, result, basis.level(), files, dead);
      }

      // A slice remembers its flow entries and their size, so the deciding thread needn't make
      // them.
      difference.edits().keySet().forEach(id -> result.sliceOn(id).asFlows().byteCount());
      // An automatic rollback brings back only what draining would have let stay.
      boolean examined = Rollback.isReserved(call.getRequestId());
      if (examined) {
        Validation.examineReturn(basis.fabric().undrained(), difference, result);
      } else if (call.getConfirmWithinMs() != 0) {
        Validation.examineWayBack(basis.fabric(), difference);
      }
      var edits =
          new Edits(
              basis, asked, provenance, difference, packed, result, examined, Optional.empty());
      return NetworkCompiler.keepsWindow(call)
              && files.window().orElse(null) instanceof Rollback due
          ? WayBack.addTo(edits, call, due, tenant, archive, files)
          : edits;
    } catch (NetworkCompiler.Refused refused) {
      return new Invalid(basis, refused.obstacle());
    } catch (InvalidPolicyException invalid) {
      // What has been compiled may be too large only for the entries that it replaces.
      return Leeway.mayYetSpare(call, files)
          ? of(Leeway.sparing(call), basis, tenant, archive, files)
          : new Invalid(basis, invalid.reason());
    }
  }

  private static Change endingLeases(Change difference, Change asked, Policy before) {
    Change ending = EndedLeases.notReplacedBy(asked, before).addTo(difference);
    return ending.equals(difference) ? difference : before.differenceMadeBy(ending);
  }

  /**
   * Release 0.3.0 took changes of up to a whole record, and one may still await confirmation. Only
   * a change that names its entries can be split by its caller.
   */
  private static PackedChange pack(Change difference, Call call, Provenance provenance, int level) {
    if (Rollback.isReserved(call.getRequestId())) {
      PackedChange packed = PackedChanges.pack(difference);
      if (packed.getSerializedSize() + provenance.getSerializedSize() <= MAX_ROLLBACK_BYTES) {
        return packed;
      }
    }
    return Feature.COMPRESSED_STEPS.isOnAt(level) && call.getChange().getEditsCount() == 0
        ? PackedChanges.packOrCompress(difference, provenance.getSerializedSize())
        : PackedChanges.packWithinLimit(difference);
  }

  /** A rollback gives its ports their last interfaces, so it may bring no others than those. */
  private static void requireAttachmentsOf(int version, Policy result, TenantFiles files) {
    if (result.differenceMadeBy(rewind(version, files)).edits().values().stream()
        .anyMatch(edit -> edit.put().attachmentCount() + edit.delete().attachmentCount() > 0)) {
      throw new InvalidPolicyException(
          "put must have exactly the attachments of version %d, which rollbackTo names. For any other change, leave rollbackTo out"
              .formatted(version));
    }
  }

  private static Change rewind(int version, TenantFiles files) {
    return new Change(
        Policy.NONE.differenceTo(files.requirePolicyAt(new Version(version))).edits(), true);
  }
}
