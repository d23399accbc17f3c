package dev.hitless.controller.core.rollout;

import com.google.common.math.LongMath;
import dev.hitless.controller.core.compile.Leeway;
import dev.hitless.controller.core.compile.ParsedFiles;
import dev.hitless.controller.core.compile.TenantFiles;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Growth;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.ledger.Retention;
import dev.hitless.wire.peer.Call;
import java.util.Map;

/**
 * A second look at a request that has met a quota or a full table, since taking access away must
 * work there too. See journal/decisions/taking-access-away.md.
 *
 * @param edits the draft that it is to go with, which may need less room than the first
 */
record Relief(Growth growth, ResolvedChange.Edits edits) {
  /** More on one switch are no urgent block, and must keep to the bounds. */
  private static final int MOST_DROPS = 64;

  /** It is absolute, since one large commit can overshoot a small bound many times. */
  private static final long SPARE_BYTES = 256L << 20;

  /** Whether a second look could get the call past that obstacle. */
  static boolean mayLift(Blocker obstacle, Call call) {
    Refusal.Reason reason = obstacle.refusal().getReason();
    return reason == Refusal.Reason.QUOTA
        || (reason == Refusal.Reason.TABLE_FULL && call.hasCompile());
  }

  /**
   * It reads the archive, and may take as long as the draft did.
   *
   * @param lacksRoom whether the draft needs more of some table than it can have
   */
  static Relief of(
      Call call,
      ResolvedChange.Edits edits,
      boolean lacksRoom,
      Tenant tenant,
      Archive archive,
      ParsedFiles parsedFiles) {
    var files = new TenantFiles(tenant, archive, edits.basis().fabric(), parsedFiles);
    Growth growth = growthOf(call, edits, tenant, files);
    return lacksRoom
            && call.hasCompile()
            && growth.onlyTakesAway()
            && ResolvedChange.of(Leeway.sparing(call), edits.basis(), tenant, archive, files)
                instanceof ResolvedChange.Edits spared
        ? new Relief(growth, spared)
        : new Relief(growth, edits);
  }

  private static Growth growthOf(
      Call call, ResolvedChange.Edits edits, Tenant tenant, TenantFiles files) {
    if (tenant.isDeleted() || tenant.version().equals(Version.NONE)) {
      return Growth.ANY;
    } else if (call.getProvenance().getDeletes()) {
      return Growth.NONE;
    } else if (edits.difference().edits().isEmpty() && call.getCompile().getEdit().isEmpty()) {
      return Growth.ANY;
    }
    return call.hasCompile() ? Leeway.growthOf(call, files) : growthOfEntries(edits);
  }

  /** A rule that drops takes access away only if it outranks one that doesn't. */
  private static Growth growthOfEntries(ResolvedChange.Edits edits) {
    Policy before = edits.basis().policy();
    boolean drops = false;
    boolean outranks = false;
    for (Map.Entry<SwitchId, Edit> each : edits.difference().edits().entrySet()) {
      Slice slice = before.sliceOn(each.getKey());
      Slice put = each.getValue().put();
      if (put.ruleCount() > MOST_DROPS
          || !put.rules().stream().allMatch(Relief::drops)
          || !put.attachments().stream().allMatch(at -> onlyLosesAddresses(at, slice))) {
        return Growth.ANY;
      }
      int highest = put.rules().stream().mapToInt(Rule::priority).max().orElse(-1);
      drops |= highest >= 0;
      outranks =
          outranks || slice.rules().stream().anyMatch(it -> it.priority() <= highest && !drops(it));
    }
    return !drops ? Growth.NONE : outranks ? Growth.DENIALS : Growth.ANY;
  }

  private static boolean drops(Rule rule) {
    return rule.action().equals(Action.DROP);
  }

  private static boolean onlyLosesAddresses(Attachment next, Slice before) {
    var left = next.addressing().addresses();
    return before
        .attachmentAt(next.port(), next.vlan())
        .map(Attachment::addressing)
        .map(Addressing::addresses)
        .filter(had -> !left.isEmpty() && left.size() < had.size() && had.containsAll(left))
        .isPresent();
  }

  /** The bounds for a request that adds so little. No flood of denials can stop a removal. */
  static Retention stretch(Retention usual, Growth growth) {
    if (growth == Growth.ANY) {
      return usual;
    }
    int free = 100 - usual.getTokenTablePercent();
    int more =
        switch (growth) {
          case NONE -> free / 4;
          case DENIALS -> free / 5;
          case MOVES, ANY -> 0;
        };
    return usual.toBuilder()
        .setTokenBytes(stretch(usual.getTokenBytes(), growth))
        .setCommitIdBytes(stretch(usual.getCommitIdBytes(), growth))
        .setTokenTablePercent(usual.getTokenTablePercent() + more)
        .build();
  }

  private static long stretch(long bytes, Growth growth) {
    return switch (growth) {
      case NONE -> LongMath.saturatedAdd(bytes, 2 * SPARE_BYTES);
      case DENIALS -> LongMath.saturatedAdd(bytes, SPARE_BYTES);
      case MOVES -> Math.min(growth.stretch(bytes), LongMath.saturatedAdd(bytes, SPARE_BYTES / 2));
      case ANY -> bytes;
    };
  }

  /** The same bounds on tables, and none on a token's bytes. */
  static Retention onlyOfTables(Retention usual) {
    return usual.toBuilder().setTokenBytes(Long.MAX_VALUE).build();
  }
}
