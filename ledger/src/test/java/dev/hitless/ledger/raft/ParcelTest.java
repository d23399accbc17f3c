package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.wire.replication.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From a packer to an unpacker, with all that a log can do to parcels in between. */
class ParcelTest {
  private static final byte[] SMALL = Notebook.record("small", 10);
  private static final byte[] THREE_PARTS =
      Notebook.record("large", 5 * EntryBatcher.PARCEL_BYTES / 2);

  private final EntryBatcher entryBatcher = new EntryBatcher("a", 1);
  private final List<byte[]> applied = new ArrayList<>();
  private MemoryStore store = new MemoryStore();

  private void commit(Parcel... parcels) throws Exception {
    for (Parcel parcel : parcels) {
      new EntryDecoder(store).unpack(parcel, applied::add);
    }
  }

  private static Parcel parcelOf(EntryBatcher from, byte[] record) throws InterruptedException {
    from.offer(record, Withdrawal.NEVER);
    return from.takeParcel();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, (1 << 20) - 33, (1 << 20) - 31, 1 << 20, (1 << 20) + 1, 2 << 20})
  void recordsOfAnySizeComeOutAsTheyWentIn(int size) throws Exception {
    byte[] record = new byte[size];
    entryBatcher.offer(record, Withdrawal.NEVER);
    entryBatcher.offer(SMALL, Withdrawal.NEVER);

    while (applied.size() < 2) {
      commit(entryBatcher.takeParcel());
    }

    assertThat(applied).containsExactly(record, SMALL);
  }

  @Test
  void aParcelThatWasSentTwiceAppliesOnce() throws Exception {
    Parcel first = parcelOf(entryBatcher, SMALL);
    Parcel part = parcelOf(entryBatcher, THREE_PARTS);

    commit(
        first,
        first,
        part,
        first,
        part,
        entryBatcher.takeParcel(),
        part,
        entryBatcher.takeParcel());

    assertThat(applied).containsExactly(SMALL, THREE_PARTS);
  }

  @Test
  void aLargeRecordSurvivesASnapshotAndOtherMembersRecordsBetweenItsParts() throws Exception {
    commit(parcelOf(entryBatcher, THREE_PARTS), parcelOf(new EntryBatcher("b", 2), SMALL));
    store = store.copy();
    commit(entryBatcher.takeParcel(), entryBatcher.takeParcel());

    assertThat(applied).containsExactly(SMALL, THREE_PARTS);
  }

  @Test
  void aRecordWhoseOriginDiedHalfwayIsDroppedAndLeavesNothingBehind() throws Exception {
    commit(parcelOf(entryBatcher, THREE_PARTS), parcelOf(new EntryBatcher("a", 2), SMALL));
    commit(entryBatcher.takeParcel(), entryBatcher.takeParcel());

    assertThat(applied).containsExactly(SMALL);
    List<byte[]> kept = new ArrayList<>();
    store.scan(new byte[] {}, new byte[] {-1, -1}, (_, value) -> kept.add(value));
    assertThat(kept).singleElement().matches(progress -> progress.length < 100);
  }

  @Test
  void aReadNeverRidesOnAParcelThatWasPackedBeforeIt() throws Exception {
    Parcel earlier = parcelOf(entryBatcher, SMALL);
    Runnable read = () -> {};
    entryBatcher.offerRead(read);
    Parcel later = entryBatcher.takeParcel();

    assertThat(entryBatcher.takeReads(earlier.getSequence())).isEmpty();
    assertThat(entryBatcher.takeReads(later.getSequence())).containsExactly(read);
  }

  @Test
  void whatWaitsToBePackedIsBounded() {
    byte[] largest = new byte[EntryBatcher.LARGEST_RECORD_BYTES];

    assertThat(List.of(1, 2, 3, 4).stream().map(_ -> entryBatcher.offer(largest, Withdrawal.NEVER)))
        .containsExactly(true, true, true, false);
    assertThatThrownBy(() -> entryBatcher.offer(new byte[largest.length + 1], Withdrawal.NEVER))
        .hasMessageContaining("over the limit");
  }

  @Test
  void aWithdrawnRecordGivesItsPlaceToItsSubstituteForGood() throws Exception {
    byte[] substitute = {1};
    entryBatcher.offer(SMALL, Withdrawal.NEVER);
    entryBatcher.offer(SMALL, () -> Optional.of(substitute));
    Parcel asPacked = entryBatcher.takeParcel();

    commit(entryBatcher.withoutWithdrawn(asPacked), asPacked);

    assertThat(applied).containsExactly(SMALL, substitute);
  }

  @Test
  void aLargeRecordCanBeWithdrawnUntilItsLastPartHasLeft() throws Exception {
    entryBatcher.offer(THREE_PARTS, () -> Optional.of(SMALL));
    commit(entryBatcher.takeParcel(), entryBatcher.takeParcel());

    commit(entryBatcher.withoutWithdrawn(entryBatcher.takeParcel()));

    assertThat(applied).containsExactly(SMALL);
  }
}
