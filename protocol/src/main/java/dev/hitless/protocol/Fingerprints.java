package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Parallel;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.PackedItems;
import java.math.BigInteger;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells one change from another by a SHA-256 of what it asks for: its edits or the version to go
 * back to, its base version, its confirm window and its source, which is what gets compiled the
 * next time. How it is spelled, ordered, commented or waited for makes no difference, nor who sends
 * it.
 */
public final class Fingerprints {
  /** From this size on, a change is sent again only if its id and fingerprint won't do. */
  public static final int LARGE_BYTES = 64 << 10;

  private static final byte WELL_FORMED = 0;
  private static final byte MALFORMED = 1;

  /** Each copy of a stored network file ends in a comment of its own. */
  private static final Pattern COMMENT_LINE = Pattern.compile("(?m)^#.*\\R?");

  private Fingerprints() {}

  /** Reads the change, which takes as long as it is large. */
  public static ByteString of(CommitRequest request) {
    try {
      return of(request, PackedRequests.changeOf(request));
    } catch (InvalidPolicyException _) {
      return ofMalformed(request);
    }
  }

  public static ByteString of(CommitRequest request, Change change) {
    return of(request, WELL_FORMED, hash(change));
  }

  /** The request with a fingerprint in place of its change. */
  public static CommitRequest byId(CommitRequest request, String fingerprint) {
    var byId =
        CommitRequest.newBuilder()
            .setTenant(request.getTenant())
            .setRequestId(request.getRequestId())
            .setWaitValue(request.getWaitValue())
            .setTimed(request.getTimed())
            .setIsolateSilent(request.getIsolateSilent())
            .setSameAs(fingerprint);
    return (request.hasTimeoutMs() ? byId.setTimeoutMs(request.getTimeoutMs()) : byId).build();
  }

  /**
   * For items that can't all be read. Adding their hashes up leaves their order out. A sum is
   * easier to forge than a hash, but only to pass one malformed change off as another.
   */
  public static ByteString ofMalformed(CommitRequest request) {
    Items none = Items.getDefaultInstance();
    BigInteger puts = sum(request.getPut(), item -> PolicyReader.read(item, none, false));
    BigInteger deletes = sum(request.getDelete(), item -> PolicyReader.read(none, item, false));
    for (PackedItems each : request.getPackedList()) {
      puts = puts.add(new BigInteger(1, hash(each)));
    }
    return of(request, MALFORMED, puts.shiftLeft(320).add(deletes).toByteArray());
  }

  private static BigInteger sum(Items items, Function<Items, Change> reader) {
    return Stream.concat(
            items.getAttachmentsList().stream()
                .map(each -> Items.newBuilder().addAttachments(each)),
            items.getRulesList().stream().map(each -> Items.newBuilder().addRules(each)))
        .map(item -> new BigInteger(1, hashOfItem(item.build(), reader)))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static byte[] hashOfItem(Items item, Function<Items, Change> reader) {
    try {
      return hash(reader.apply(item));
    } catch (InvalidPolicyException _) {
      return hash(item);
    }
  }

  private static ByteString of(CommitRequest request, byte form, byte[] items) {
    var terms =
        CommitRequest.newBuilder()
            .setReplace(request.getReplace())
            .setSourceBytes(request.getSourceBytes())
            .setConfirmWithinMs(request.getConfirmWithinMs());
    if (request.hasBaseVersion()) {
      terms.setBaseVersion(request.getBaseVersion());
    }
    if (request.hasNetwork()) {
      terms.setNetwork(COMMENT_LINE.matcher(request.getNetwork()).replaceAll("").stripTrailing());
    }
    terms.setOverwrite(request.getOverwrite()).setRecompile(request.getRecompile());
    terms.setDeleteTenant(request.getDeleteTenant());
    if (request.hasEdit()) {
      terms.setNetworkName(Edits.toJson(request.getEdit()));
    }
    if (!request.getBaseTag().isEmpty()) {
      terms.setBaseTag(request.getBaseTag());
    }
    if (request.hasRollbackTo()) {
      terms.setRollbackTo(request.getRollbackTo());
    }
    return ByteString.copyFrom(Sha256.of(new byte[] {form}, hash(terms.build()), items));
  }

  /** Leaves out the deletes that a replace or a put makes idle. */
  private static byte[] hash(Change change) {
    SortedMap<SwitchId, Edit> edits =
        Parallel.bySwitch(
            change.edits(),
            change.replace() ? 0 : change.entryCount(),
            (_, edit) ->
                new Edit(
                    change.replace()
                        ? Slice.EMPTY
                        : identities(edit.delete().withoutIdentities(edit.put())),
                    edit.put()));
    edits.values().removeIf(Edit::isEmpty);
    return hash(PackedChanges.pack(new Change(edits, false)));
  }

  /** Rules to delete are read without their actions already. */
  private static Slice identities(Slice delete) {
    if (delete.attachmentCount() == 0) {
      return delete;
    }
    List<Attachment> places =
        delete.attachments().stream()
            .map(each -> new Attachment(each.port(), each.vlan(), Attachment.NO_MAC))
            .toList();
    return delete.with(Slice.of(places));
  }

  private static byte[] hash(MessageLite message) {
    return Sha256.of(message.toByteArray());
  }
}
