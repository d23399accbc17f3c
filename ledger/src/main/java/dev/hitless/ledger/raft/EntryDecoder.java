package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.store.Store;
import dev.hitless.wire.replication.OriginProgress;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.RecordPart;
import dev.hitless.wire.replication.TermSkip;
import dev.hitless.wire.replication.TermSkips;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Turns committed parcels back into records: drops a parcel that was sent twice, and joins the
 * parts of a large record. All that it remembers is in the store, so that a member restored from a
 * snapshot decides exactly as the others do.
 */
final class EntryDecoder {
  private static final byte RESERVED = (byte) 0xFF;
  private static final byte[] POSITION_KEY = {RESERVED, 'a'};
  private static final byte[] SKIPS_KEY = {RESERVED, 's'};
  private static final int MAX_SKIPS = 256;
  private static final byte PROGRESS = 'o';
  private static final byte PART = 'p';

  private final Store store;

  EntryDecoder(Store store) {
    this.store = store;
  }

  /** The last entry that the store reflects. */
  LogPosition position() {
    byte[] stored = store.get(POSITION_KEY);
    if (stored == null) {
      return LogPosition.EMPTY;
    }
    var fields = ByteBuffer.wrap(stored);
    return new LogPosition(fields.getLong(), fields.getLong());
  }

  void setPosition(LogPosition position) {
    var fields = ByteBuffer.allocate(2 * Long.BYTES);
    store.put(POSITION_KEY, fields.putLong(position.term()).putLong(position.index()).array());
  }

  /** Oldest first. A store that a release before 0.10 has written lacks those of its time. */
  List<TermSkip> skips() throws InvalidProtocolBufferException {
    byte[] stored = store.get(SKIPS_KEY);
    return stored == null ? List.of() : TermSkips.parseFrom(stored).getSkipsList();
  }

  void addSkip(TermSkip skip) throws InvalidProtocolBufferException {
    List<TermSkip> earlier = skips();
    List<TermSkip> kept = earlier.subList(earlier.size() < MAX_SKIPS ? 0 : 1, earlier.size());
    store.put(
        SKIPS_KEY, TermSkips.newBuilder().addAllSkips(kept).addSkips(skip).build().toByteArray());
  }

  OriginProgress progress(String origin) throws InvalidProtocolBufferException {
    byte[] stored = store.get(key(PROGRESS, origin, 0));
    return stored == null ? OriginProgress.getDefaultInstance() : OriginProgress.parseFrom(stored);
  }

  /**
   * Returns false if it has overtaken the parcel that it is chained to, and so has to come again.
   */
  boolean unpack(Parcel parcel, Consumer<byte[]> apply) throws InvalidProtocolBufferException {
    String origin = parcel.getOrigin();
    OriginProgress before = progress(origin);
    boolean sameProcess = before.getIncarnation() == parcel.getIncarnation();
    if (sameProcess && parcel.getSequence() <= before.getSequence()) {
      return true;
    } else if (!mayFollow(parcel, sameProcess ? before.getSequence() : 0)) {
      return false;
    }
    int held = before.getPartsHeld();
    if (!sameProcess || !parcel.hasPart() || parcel.getPart().getNumber() != held) {
      // The origin died in the middle of a large record.
      deleteParts(origin, held);
      held = 0;
    }
    if (parcel.hasPart() && parcel.getPart().getNumber() == held) {
      held = addPart(origin, parcel.getPart(), apply);
    }
    parcel.getRecordsList().forEach(record -> apply.accept(record.toByteArray()));
    var after =
        OriginProgress.newBuilder()
            .setIncarnation(parcel.getIncarnation())
            .setSequence(parcel.getSequence())
            .setPartsHeld(held);
    store.put(key(PROGRESS, origin, 0), after.build().toByteArray());
    return true;
  }

  /** Whether it applies, or has applied, once its origin's parcels have up to that one. */
  static boolean mayFollow(Parcel parcel, long sequence) {
    return !parcel.getChained() || parcel.getSequence() <= sequence + 1;
  }

  /** Returns how many parts are held afterwards. */
  private int addPart(String origin, RecordPart part, Consumer<byte[]> apply) {
    int number = part.getNumber();
    if (number + 1 < part.getCount()) {
      store.put(key(PART, origin, number), part.getContent().toByteArray());
      return number + 1;
    }
    var record = ByteBuffer.allocate(number * EntryBatcher.PARCEL_BYTES + part.getContent().size());
    for (int earlier = 0; earlier < number; earlier++) {
      record.put(Objects.requireNonNull(store.get(key(PART, origin, earlier))));
    }
    part.getContent().copyTo(record);
    deleteParts(origin, number);
    apply.accept(record.array());
    return 0;
  }

  private void deleteParts(String origin, int count) {
    for (int number = 0; number < count; number++) {
      store.delete(key(PART, origin, number));
    }
  }

  private static byte[] key(byte kind, String origin, int number) {
    byte[] name = origin.getBytes(UTF_8);
    var key = ByteBuffer.allocate(2 + Integer.BYTES + name.length);
    return key.put(RESERVED).put(kind).putInt(number).put(name).array();
  }
}
