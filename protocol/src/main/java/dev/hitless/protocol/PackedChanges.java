package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.PackedChange;
import dev.hitless.wire.ledger.PackedEdit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** Changes and slices in the compact form that the ledger and the internal streams carry. */
public final class PackedChanges {
  /** A record, and a message between controllers, has 64 MiB for a change and all beside it. */
  public static final int MAX_BYTES = 56 << 20;

  private static final int BUFFER_BYTES = 8 << 10;

  private PackedChanges() {}

  /** Refuses a change that could be neither recorded nor passed on to its owner. */
  public static PackedChange packWithinLimit(Change change) {
    // A message's own size is an int, which could overflow.
    requireWithinLimit(change.byteCount());
    PackedChange packed = pack(change);
    requireWithinLimit(packed.getSerializedSize());
    return packed;
  }

  /**
   * The same for a change that its caller can't split. If need be, it is compressed.
   *
   * @param beside the bytes that go in its record too
   */
  public static PackedChange packOrCompress(Change change, int beside) {
    if (change.byteCount() + beside <= MAX_BYTES) {
      PackedChange plain = pack(change);
      if (plain.getSerializedSize() + beside <= MAX_BYTES) {
        return plain;
      }
    }
    var packed = PackedChange.newBuilder().setReplace(change.replace());
    long bytes = beside;
    for (var each : change.edits().entrySet()) {
      PackedEdit edit =
          PackedEdit.newBuilder()
              .setSwitch(each.getKey().value())
              .setDelete(compressed(each.getValue().delete()))
              .setPut(compressed(each.getValue().put()))
              .build();
      packed.addEdits(edit);
      bytes += CodedOutputStream.computeMessageSize(PackedChange.EDITS_FIELD_NUMBER, edit);
    }
    requireWithinLimit(bytes);
    return packed.build();
  }

  /** A plain slice is whole words, so its length tells the two apart. */
  private static ByteString compressed(Slice slice) {
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      ByteString bytes =
          readAll(new DeflaterInputStream(pack(slice).newInput(), deflater, BUFFER_BYTES));
      return isPlain(bytes) ? bytes.concat(ByteString.copyFrom(new byte[1])) : bytes;
    }
  }

  private static boolean isPlain(ByteString bytes) {
    return bytes.size() % Long.BYTES == 0;
  }

  private static ByteString expanded(ByteString bytes) {
    try (var inflater = new Inflater()) {
      return readAll(new InflaterInputStream(bytes.newInput(), inflater, BUFFER_BYTES));
    }
  }

  private static ByteString readAll(InputStream inMemory) {
    try (inMemory) {
      return UnsafeByteOperations.unsafeWrap(inMemory.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void requireWithinLimit(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new InvalidPolicyException(
          "what this change adds and removes takes %,d bytes to record, and the limit is %,d. Split it"
              .formatted(bytes, MAX_BYTES));
    }
  }

  public static PackedChange pack(Change change) {
    var packed = PackedChange.newBuilder().setReplace(change.replace());
    change
        .edits()
        .forEach(
            (id, edit) ->
                packed.addEdits(
                    PackedEdit.newBuilder()
                        .setSwitch(id.value())
                        .setDelete(pack(edit.delete()))
                        .setPut(pack(edit.put()))));
    return packed.build();
  }

  public static Change unpack(PackedChange packed) {
    return unpack(packed, Fabric.EMPTY);
  }

  /** Uses the fabric's own ids where it has them, so that millions of slices share a few. */
  public static Change unpack(PackedChange packed, Fabric fabric) {
    var edits = new TreeMap<SwitchId, Edit>();
    for (PackedEdit edit : packed.getEditsList()) {
      var id = new SwitchId(edit.getSwitch());
      edits.put(
          fabric.find(id).map(Fabric.Switch::id).orElse(id),
          new Edit(unpack(edit.getDelete()), unpack(edit.getPut())));
    }
    return new Change(edits, packed.getReplace());
  }

  static ByteString pack(Slice slice) {
    return slice.isEmpty() ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(slice.toBytes());
  }

  /** For what a controller has packed, which may be compressed. */
  public static Slice unpack(ByteString bytes) {
    return unpackPlain(isPlain(bytes) ? bytes : expanded(bytes));
  }

  /** For what comes from outside the ledger, and so must not be expanded. */
  static Slice unpackPlain(ByteString bytes) {
    return bytes.isEmpty() ? Slice.EMPTY : Slice.fromBytes(bytes.asReadOnlyByteBuffer());
  }
}
