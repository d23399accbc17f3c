package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Parallel;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.PackedItems;
import java.util.TreeMap;

/**
 * A commit whose items travel in the form that the ledger keeps them in. That takes half the bytes,
 * and spares the controller most of its reading. Only items of 24 bytes go that way: their layout
 * never changes, and every format level has them. See journal/decisions/packed-commits.md.
 */
public final class PackedRequests {
  /** A smaller change is read in a fraction of a millisecond anyway. */
  private static final int MIN_RULES = 1_000;

  private PackedRequests() {}

  /** The same commit, packed if it is large and can be. One that makes no sense stays as it is. */
  public static CommitRequest pack(CommitRequest request) {
    if (request.getPut().getRulesCount() + request.getDelete().getRulesCount() < MIN_RULES
        || request.getPackedCount() > 0
        || hasAnotherKindOfChange(request)
        || hasUnknownFields(request)) {
      return request;
    }
    Change change;
    try {
      change = changeOf(request);
    } catch (InvalidPolicyException _) {
      return request;
    }
    CommitRequest.Builder packed = request.toBuilder().clearPut().clearDelete();
    for (var each : change.edits().entrySet()) {
      Edit edit = each.getValue();
      if (edit.delete().isWide() || edit.put().isWide()) {
        return request;
      }
      packed.addPacked(
          PackedItems.newBuilder()
              .setSwitch(each.getKey().value())
              .setDelete(PackedChanges.pack(edit.delete()))
              .setPut(PackedChanges.pack(edit.put())));
    }
    return packed.build();
  }

  /** What it puts and deletes, in either form. Throws {@link InvalidPolicyException}. */
  public static Change changeOf(CommitRequest request) {
    if (request.getPackedCount() == 0) {
      return PolicyReader.read(request.getPut(), request.getDelete(), request.getReplace());
    } else if (request.hasPut() || request.hasDelete() || hasAnotherKindOfChange(request)) {
      throw new InvalidPolicyException(
          "packed stands in place of put and delete, and goes with no other kind of change");
    } else if (request.getPackedCount() > Change.MAX_SWITCHES) {
      throw Change.tooManySwitches();
    }
    var bySwitch = new TreeMap<SwitchId, PackedItems>();
    long bytes = 0;
    for (PackedItems each : request.getPackedList()) {
      if (bySwitch.put(new SwitchId(each.getSwitch()), each) != null) {
        throw new InvalidPolicyException("packed names switch " + each.getSwitch() + " twice");
      }
      bytes += each.getDelete().size() + each.getPut().size();
    }
    PolicyReader.requireFewItems(bytes / Slice.ENTRY_BYTES);
    return new Change(
        Parallel.bySwitch(bySwitch, (int) (bytes / Slice.ENTRY_BYTES), PackedRequests::editOf),
        request.getReplace());
  }

  private static Edit editOf(SwitchId on, PackedItems items) {
    try {
      Slice delete = sliceOf(items.getDelete());
      if (delete.passesOn()) {
        throw new InvalidPolicyException("a rule to delete must have the action drop");
      }
      return new Edit(delete, sliceOf(items.getPut()));
    } catch (InvalidPolicyException e) {
      throw new InvalidPolicyException("packed on switch \"%s\": %s".formatted(on, e.getMessage()));
    }
  }

  /** No caller may choose a {@linkplain Action.ToLabel label}. */
  private static Slice sliceOf(ByteString bytes) {
    Slice slice = PackedChanges.unpackPlain(bytes);
    if (slice.isWide() || slice.usesUnderlay()) {
      throw new InvalidPolicyException(
          "an item can't be packed. Send the change as put and delete");
    }
    return slice.requireWellFormed();
  }

  private static boolean hasAnotherKindOfChange(CommitRequest request) {
    return request.hasRollbackTo()
        || request.hasNetwork()
        || request.hasEdit()
        || request.getRecompile()
        || request.getDeleteTenant();
  }

  /** Packing would drop them, and a rule without one of its match fields lets more through. */
  private static boolean hasUnknownFields(CommitRequest request) {
    return PolicyReader.hasUnknownFields(request.getPut())
        || PolicyReader.hasUnknownFields(request.getDelete());
  }
}
