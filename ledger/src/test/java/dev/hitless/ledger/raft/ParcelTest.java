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
    return from.takeParcel().parcel();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, (1 << 20) - 33, (1 << 20) - 31, 1 << 20, (1 << 20) + 1, 2 << 20})
  void recordsOfAnySizeComeOutAsTheyWentIn(int size) throws Exception {
    byte[] record = new byte[size];
    entryBatcher.offer(record, Withdrawal.NEVER);
    entryBatcher.offer(SMALL, Withdrawal.NEVER);

    while (applied.size() < 2) {
      commit(entryBatcher.takeParcel().parcel());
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
        entryBatcher.takeParcel().parcel(),
        part,
        entryBatcher.takeParcel().parcel());

    assertThat(applied).containsExactly(SMALL, THREE_PARTS);
  }

  @Test
  void aChainedParcelThatOvertakesAnotherAppliesOnlyWhenItComesAgain() throws Exception {
    byte[] second = {2};
    byte[] third = {3};
    Parcel first = parcelOf(entryBatcher, SMALL);
    Parcel chained = parcelOf(entryBatcher, second).toBuilder().setChained(true).build();
    Parcel last = parcelOf(entryBatcher, third).toBuilder().setChained(true).build();

    commit(chained, first, last);
    assertThat(applied).containsExactly(SMALL);

    commit(chained, last, chained);
    assertThat(applied).containsExactly(SMALL, second, third);
  }

  @Test
  void aLargeRecordSurvivesASnapshotAndOtherMembersRecordsBetweenItsParts() throws Exception {
    commit(parcelOf(entryBatcher, THREE_PARTS), parcelOf(new EntryBatcher("b", 2), SMALL));
    store = store.copy();
    commit(entryBatcher.takeParcel().parcel(), entryBatcher.takeParcel().parcel());

    assertThat(applied).containsExactly(SMALL, THREE_PARTS);
  }

  @Test
  void aRecordWhoseOriginDiedHalfwayIsDroppedAndLeavesNothingBehind() throws Exception {
    commit(parcelOf(entryBatcher, THREE_PARTS), parcelOf(new EntryBatcher("a", 2), SMALL));
    commit(entryBatcher.takeParcel().parcel(), entryBatcher.takeParcel().parcel());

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
    Parcel later = entryBatcher.takeParcel().parcel();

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
    PackedParcel asPacked = entryBatcher.takeParcel();

    commit(asPacked.withoutWithdrawn(), asPacked.parcel());

    assertThat(applied).containsExactly(SMALL, substitute);
  }

  @Test
  void aLargeRecordCanBeWithdrawnUntilItsLastPartHasLeft() throws Exception {
    entryBatcher.offer(THREE_PARTS, () -> Optional.of(SMALL));
    commit(entryBatcher.takeParcel().parcel(), entryBatcher.takeParcel().parcel());

    commit(entryBatcher.takeParcel().withoutWithdrawn());

    assertThat(applied).containsExactly(SMALL);
  }
}
