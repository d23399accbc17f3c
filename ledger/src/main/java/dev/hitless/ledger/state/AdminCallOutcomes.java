package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.store.Store;
import dev.hitless.wire.ledger.CallNote;
import dev.hitless.wire.ledger.CallState;
import dev.hitless.wire.ledger.StoredCallQueue;
import java.util.Objects;

/**
 * What has become of the calls that are not commits, by request id. The oldest are forgotten when
 * the room is used up, but none within a day.
 */
public final class AdminCallOutcomes {
  /** For administrators, and as much again for operators. */
  static final long MAX_BYTES = 64L << 20;

  /** The most that the calls of one day may take. That is about six million. */
  static final long MAX_BYTES_OF_A_DAY = 1L << 30;

  /** So that the first call after a flood has expired doesn't hold up the ledger. */
  private static final int MAX_FORGOTTEN_AT_ONCE = 64;

  /** The keys of a state and of its place in the queue. */
  private static final int KEY_BYTES = 80;

  private final Store store;
  private final LedgerClock ledgerClock;

  AdminCallOutcomes(Store store, LedgerClock ledgerClock) {
    this.ledgerClock = ledgerClock;
    this.store = store;
  }

  /** Of revision 0 if nothing is kept. */
  public CallState find(ByteString key) {
    return Keys.parse(CallState.parser(), store.get(Keys.callState(key.toByteArray())));
  }

  /** The key of the call that was the last to begin work outside the ledger. */
  public ByteString latestWork() {
    return queue(false).getLatestWork();
  }

  /** Whether a call with a new id should wait, since nothing can be forgotten to make room. */
  public boolean isFull(boolean ofOperators) {
    StoredCallQueue queue = queue(ofOperators);
    return queue.getBytes() > MAX_BYTES_OF_A_DAY
        && !hasExpired(keyAt(ofOperators, queue.getFirst()));
  }

  boolean isAsRead(CallNote note) {
    return find(note.getKey()).getRevision() == note.getReadRevision();
  }

  void keep(CallNote note, boolean forADay) {
    boolean byOperator = note.getByOperator();
    byte[] key = Keys.callState(note.getKey().toByteArray());
    StoredCallQueue.Builder queue = queue(byOperator).toBuilder();
    if (note.getReadRevision() == 0) {
      store.put(Keys.callInQueue(byOperator, queue.getNext()), key);
      queue.setNext(queue.getNext() + 1);
      if (note.getState().hasWorker()) {
        queue.setLatestWork(note.getKey());
      }
    }
    long bytes = queue.getBytes() - bytesOf(key);
    CallState.Builder state = note.getState().toBuilder().setRevision(note.getReadRevision() + 1);
    if (forADay) {
      state.setKeptUntilMs(ledgerClock.ms() + Archive.USUAL_RETENTION.getMs());
    }
    store.put(key, state.build().toByteArray());
    bytes += bytesOf(key);
    long until = forADay ? queue.getFirst() + MAX_FORGOTTEN_AT_ONCE : Long.MAX_VALUE;
    while (bytes > MAX_BYTES && queue.getFirst() < until) {
      byte[] oldest = keyAt(byOperator, queue.getFirst());
      if (!hasExpired(oldest)) {
        break;
      }
      bytes -= bytesOf(oldest);
      store.delete(oldest);
      store.delete(Keys.callInQueue(byOperator, queue.getFirst()));
      queue.setFirst(queue.getFirst() + 1);
    }
    store.put(Keys.callQueue(byOperator), queue.setBytes(bytes).build().toByteArray());
  }

  private byte[] keyAt(boolean ofOperators, long place) {
    return Objects.requireNonNull(store.get(Keys.callInQueue(ofOperators, place)));
  }

  private boolean hasExpired(byte[] key) {
    return Keys.parse(CallState.parser(), store.get(key)).getKeptUntilMs() <= ledgerClock.ms();
  }

  private StoredCallQueue queue(boolean ofOperators) {
    return Keys.parse(StoredCallQueue.parser(), store.get(Keys.callQueue(ofOperators)));
  }

  private long bytesOf(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? 0 : KEY_BYTES + value.length;
  }
}
