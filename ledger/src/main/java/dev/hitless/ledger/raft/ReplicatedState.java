package dev.hitless.ledger.raft;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import java.util.Optional;

/**
 * The state that the log's records produce. Every call but {@link #canLead} comes on the deciding
 * thread, and an exception from any of them stops the member.
 */
public interface ReplicatedState {
  /**
   * Forgets everything and loads the state from this store. It is the first call, and comes again,
   * with a new store, after a snapshot was installed. Keys that start with 0xFF are the log's.
   */
  void restore(Store store);

  /**
   * Comes on another thread, for a record that is about to be applied, so that its reads of the
   * store can be done there. It may come for a repeat, and not at all for a large record.
   */
  default void readAhead(ByteString record) {}

  /** Applies a committed record, writing to the store what a later restore needs. */
  void apply(byte[] record);

  /**
   * Comes before the first record that follows a forced start, at the same place in the log for
   * every member, and again whenever that part of the log is replayed.
   */
  default void startedByForce(long wallMs) {}

  /**
   * Comes in the same way after a start in which most voters had no proof that their disks are
   * current, so that records may have been lost. One start may bring it more than once, and so may
   * any cold start of a release before 0.7.0.
   */
  default void startedUnproven(long wallMs) {}

  /**
   * Comes once, when the state holds all that was committed before this process started. Until then
   * it may be arbitrarily old, and nobody should be answered from it.
   */
  void caughtUp();

  /** A hint and never a fence: a deposed leader may not know yet. Comes only once caught up. */
  void leaderChanged(Optional<String> leader);

  /**
   * Whether it would do a leader's work now. If not, it may still be elected, but then passes the
   * leadership to a member that would. Asked on any thread, and must not block.
   */
  default boolean canLead() {
    return true;
  }

  /**
   * False while this member may go back to a release that would leave its {@link PromiseMemory} out
   * of date. Asked on any thread, and must not block.
   */
  default boolean mayRecordPromises() {
    return true;
  }

  /**
   * Whether every member knows of chained parcels, and of parcels that share an entry. Asked on any
   * thread, and must not block.
   */
  default boolean mayChainParcels() {
    return true;
  }

  /** Checks a copy of the store, which it may change. It comes rarely, on a thread of its own. */
  default void examine(Store copy) {}

  /** None until the state has one. Asked on any thread, and must not block. */
  default ClusterId cluster() {
    return ClusterId.NONE;
  }
}
