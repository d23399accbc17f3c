package dev.hitless.ledger.raft;

import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.RecordPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * This member's records and reads, on their way into the log. Whatever waits when the next parcel
 * is packed shares it. Any thread may call.
 *
 * <p>A read rides on the first parcel that is packed after it was asked for. That parcel enters the
 * log after everything that was committed by then, so once it is applied here, so is all of that.
 */
final class EntryBatcher {
  static final int LARGEST_RECORD_BYTES = 64 << 20;
  static final int PARCEL_BYTES = 1 << 20;
  static final long CAPACITY_BYTES = 256L << 20;

  /** Roughly what a waiting record costs beyond its bytes, so that tiny ones are bounded too. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private record Reads(long sequence, List<Runnable> callbacks) {}

  private record Offered(byte[] bytes, Withdrawal withdrawal) {}

  private final String origin;
  private final long incarnation;
  private final Deque<Offered> records = new ArrayDeque<>();
  private final Deque<Reads> readsSent = new ArrayDeque<>();
  private List<Runnable> readsWaiting = new ArrayList<>();

  /** Of the records that the parcel being packed holds, or completes. */
  private final List<Withdrawal> withdrawals = new ArrayList<>();

  private Runnable onNextOffer = () -> {};
  private long waitingBytes;
  private int partsSent;
  private long sequence;

  EntryBatcher(String origin, long incarnation) {
    this.origin = origin;
    this.incarnation = incarnation;
  }

  synchronized boolean offer(byte[] record, Withdrawal withdrawal) {
    if (record.length > LARGEST_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record of " + record.length + " bytes is over the limit of " + LARGEST_RECORD_BYTES);
    }
    if (waitingBytes + cost(record) > CAPACITY_BYTES) {
      return false;
    }
    records.add(new Offered(record, withdrawal));
    waitingBytes += cost(record);
    onOffered();
    return true;
  }

  synchronized void offerRead(Runnable callback) {
    readsWaiting.add(callback);
    onOffered();
  }

  private void onOffered() {
    notifyAll();
    onNextOffer.run();
    onNextOffer = () -> {};
  }

  /** Whether there is something to send. If not, the callback is run as soon as there is. */
  synchronized boolean hasWaiting(Runnable otherwise) {
    boolean hasWaiting = !records.isEmpty() || !readsWaiting.isEmpty();
    onNextOffer = hasWaiting ? () -> {} : otherwise;
    return hasWaiting;
  }

  /** Waits until there is something to send. */
  synchronized PackedParcel takeParcel() throws InterruptedException {
    while (records.isEmpty() && readsWaiting.isEmpty()) {
      wait();
    }
    withdrawals.clear();
    var parcel =
        Parcel.newBuilder().setOrigin(origin).setIncarnation(incarnation).setSequence(++sequence);
    if (!readsWaiting.isEmpty()) {
      readsSent.add(new Reads(sequence, readsWaiting));
      readsWaiting = new ArrayList<>();
    }
    if (!records.isEmpty() && cost(records.getFirst().bytes()) > PARCEL_BYTES) {
      return new PackedParcel(parcel.setPart(nextPart()).build(), List.copyOf(withdrawals));
    }
    int room = PARCEL_BYTES;
    while (!records.isEmpty() && cost(records.getFirst().bytes()) <= room) {
      room -= cost(records.getFirst().bytes());
      parcel.addRecords(UnsafeByteOperations.unsafeWrap(removeFirst()));
    }
    return new PackedParcel(parcel.build(), List.copyOf(withdrawals));
  }

  /** Whether this process packed the parcel, rather than another member or an earlier process. */
  boolean packed(String parcelOrigin, long parcelIncarnation) {
    return parcelIncarnation == incarnation && Objects.equals(parcelOrigin, origin);
  }

  boolean packed(Parcel parcel) {
    return packed(parcel.getOrigin(), parcel.getIncarnation());
  }

  String origin() {
    return origin;
  }

  /** Takes the reads that are done now that this member's parcels have been applied up to here. */
  synchronized List<Runnable> takeReads(long appliedSequence) {
    List<Runnable> done = new ArrayList<>();
    while (!readsSent.isEmpty() && readsSent.getFirst().sequence() <= appliedSequence) {
      done.addAll(readsSent.removeFirst().callbacks());
    }
    return done;
  }

  private RecordPart nextPart() {
    byte[] record = records.getFirst().bytes();
    int offset = partsSent * PARCEL_BYTES;
    int length = Math.min(PARCEL_BYTES, record.length - offset);
    var part =
        RecordPart.newBuilder()
            .setNumber(partsSent++)
            .setCount(Math.ceilDiv(record.length, PARCEL_BYTES))
            .setContent(UnsafeByteOperations.unsafeWrap(record, offset, length))
            .build();
    if (partsSent == part.getCount()) {
      partsSent = 0;
      removeFirst();
    }
    return part;
  }

  private byte[] removeFirst() {
    Offered first = records.removeFirst();
    withdrawals.add(first.withdrawal());
    waitingBytes -= cost(first.bytes());
    return first.bytes();
  }

  private static int cost(byte[] record) {
    return record.length + RECORD_OVERHEAD_BYTES;
  }
}
