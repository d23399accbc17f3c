package dev.hitless.ledger.raft;

import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * On the leader, makes one entry of all parcels that arrive while the entry before is being stored.
 * Entries that came faster would queue for the followers' disks, and Ratis would sync twice for a
 * batch of them. Any thread may call. See journal/decisions/appends-under-load.md.
 */
final class EntryAssembler implements Runnable {
  /** A majority that takes longer after this member's own sync is far away, and not busy. */
  private static final long MAX_WAIT_FOR_OTHERS_NANOS = Duration.ofMillis(10).toNanos();

  /** On a disk that hangs, parcels pile up in Ratis, which bounds them. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(200).toNanos();

  private record Waiting(Parcel parcel, CompletableFuture<ParcelPlace> place) {}

  private final Function<Parcel, CompletableFuture<ParcelPlace>> log;
  private final BooleanSupplier mayShare;
  private final LongSupplier nanoTime;
  private final Semaphore wakeUps = new Semaphore(0);
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private volatile boolean hasWaiting;
  private volatile CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
  private volatile long appendedNanos;
  private volatile long syncedNanos;

  /**
   * @param mayShare whether every member can read an entry with several parcels
   */
  EntryAssembler(
      Function<Parcel, CompletableFuture<ParcelPlace>> log,
      BooleanSupplier mayShare,
      LongSupplier nanoTime) {
    this.log = log;
    this.mayShare = mayShare;
    this.nanoTime = nanoTime;
    syncedNanos = nanoTime.getAsLong();
  }

  /** The parcels of an entry, in the order in which they apply. */
  static List<Parcel> parcelsIn(Parcel entry) {
    return Stream.concat(Stream.of(entry), entry.getCompanionsList().stream()).toList();
  }

  /** As {@link LocalRaft#append}. */
  synchronized CompletableFuture<ParcelPlace> append(Parcel parcel) {
    if (!hasWaiting && (nanosToWait() <= 0 || !mayShare.getAsBoolean())) {
      return store(parcel);
    }
    waiting.add(new Waiting(parcel, new CompletableFuture<>()));
    if (!hasWaiting) {
      hasWaiting = true;
      wakeUps.release();
    }
    return waiting.getLast().place();
  }

  private CompletableFuture<ParcelPlace> store(Parcel entry) {
    appendedNanos = nanoTime.getAsLong();
    CompletableFuture<ParcelPlace> place = log.apply(entry);
    latest = place;
    place.whenComplete((_, _) -> wakeUpIfWaiting());
    return place;
  }

  /** Never blocks. */
  void onSynced() {
    syncedNanos = nanoTime.getAsLong();
  }

  private void wakeUpIfWaiting() {
    if (hasWaiting) {
      wakeUps.release();
    }
  }

  private long nanosToWait() {
    long untilNanos =
        syncedNanos - appendedNanos > 0
            ? syncedNanos + MAX_WAIT_FOR_OTHERS_NANOS
            : appendedNanos + MAX_WAIT_NANOS;
    return latest.isDone() ? 0 : untilNanos - nanoTime.getAsLong();
  }

  @Override
  public void run() {
    try {
      while (true) {
        if (!hasWaiting) {
          wakeUps.acquire();
        } else if (nanosToWait() > 0) {
          wakeUps.tryAcquire(
              Math.min(nanosToWait(), MAX_WAIT_FOR_OTHERS_NANOS), TimeUnit.NANOSECONDS);
        } else {
          appendWaiting();
        }
      }
    } catch (InterruptedException _) {
      // The log is closing.
    }
  }

  private synchronized void appendWaiting() {
    while (!waiting.isEmpty()) {
      List<Waiting> sharing = takeForOneEntry();
      Parcel.Builder entry = sharing.getFirst().parcel().toBuilder();
      sharing.stream().skip(1).forEach(each -> entry.addCompanions(each.parcel()));
      store(entry.build())
          .whenComplete(
              (place, failure) -> {
                for (Waiting each : sharing) {
                  if (failure == null) {
                    each.place().complete(place);
                  } else {
                    each.place().completeExceptionally(failure);
                  }
                }
              });
    }
    hasWaiting = false;
  }

  /** Their origins take parcels that share an entry to be in order. */
  private List<Waiting> takeForOneEntry() {
    var sharing = new ArrayList<Waiting>();
    int room = EntryBatcher.PARCEL_BYTES;
    do {
      sharing.add(waiting.remove());
      room -= sharing.getLast().parcel().getSerializedSize();
    } while (!waiting.isEmpty() && waiting.getFirst().parcel().getSerializedSize() <= room);
    sharing.sort(Comparator.comparingLong(each -> each.parcel().getSequence()));
    return sharing;
  }
}
