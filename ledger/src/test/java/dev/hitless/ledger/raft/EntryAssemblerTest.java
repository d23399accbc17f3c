package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntryAssemblerTest {
  private final List<List<Long>> entries = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<ParcelPlace>> commits = new CopyOnWriteArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private boolean mayShare = true;
  private final EntryAssembler assembler =
      new EntryAssembler(this::store, () -> mayShare, nanos::get);
  private final Thread thread = Thread.ofPlatform().start(assembler);

  @AfterEach
  void stop() {
    thread.interrupt();
  }

  @Test
  void parcelsThatArriveWhileAnEntryIsStoredShareTheNextInTheirOrder() {
    List<CompletableFuture<ParcelPlace>> places = append(10, 1, 3, 2, 4);
    assertThat(entries).containsExactly(List.of(1L));

    commit(0);
    eventually("the next is stored", () -> commits.size() == 2);
    commit(1);

    assertThat(places.stream().map(place -> place.join().getIndex()))
        .containsExactly(0L, 1L, 1L, 1L);
    assertThat(entries).containsExactly(List.of(1L), List.of(2L, 3L, 4L));
  }

  @Test
  void aDistantMajorityIsNotWaitedFor() {
    append(10, 1, 2);
    nanos.incrementAndGet();
    assembler.onSynced();
    nanos.addAndGet(Duration.ofMillis(10).toNanos());

    eventually("the next is stored", () -> entries.size() == 2);
  }

  @Test
  void noEntryOutgrowsAParcelAndNoneWaitsForEverForADiskThatHangs() {
    append(EntryBatcher.PARCEL_BYTES / 3, 1, 2, 3, 4);
    nanos.addAndGet(Duration.ofSeconds(1).toNanos());

    eventually("all are stored", () -> entries.size() == 3);
    assertThat(entries).containsExactly(List.of(1L), List.of(2L, 3L), List.of(4L));
  }

  @Test
  void noneIsSharedWhileSomeMemberMayNotKnowOfThat() {
    mayShare = false;
    append(10, 1, 2, 3);

    assertThat(entries).hasSize(3);
  }

  private List<CompletableFuture<ParcelPlace>> append(int bytes, Integer... sequences) {
    return Stream.of(sequences).map(each -> assembler.append(parcel(each, bytes))).toList();
  }

  private CompletableFuture<ParcelPlace> store(Parcel entry) {
    entries.add(EntryAssembler.parcelsIn(entry).stream().map(Parcel::getSequence).toList());
    commits.add(new CompletableFuture<>());
    return commits.getLast();
  }

  private void commit(int index) {
    commits.get(index).complete(ParcelPlace.newBuilder().setIndex(index).build());
  }

  private static Parcel parcel(long sequence, int bytes) {
    return Parcel.newBuilder()
        .setSequence(sequence)
        .addRecords(ByteString.copyFrom(new byte[bytes]))
        .build();
  }
}
