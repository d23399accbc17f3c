package dev.hitless.network.adopt;

import java.util.List;

/** One action of another controller's flow, as far as it bears on a verdict. */
sealed interface OldAction {
  /** Consecutive bits of a field. */
  record Part(HeaderField field, int offset, int bits) {
    long mask() {
      return -1L >>> (Long.SIZE - bits) << offset;
    }

    FieldBits is(long value) {
      return new FieldBits(field, value << offset, mask());
    }

    long valueIn(Header header) {
      return (header.value(field) & mask()) >>> offset;
    }
  }

  record Output(int port) implements OldAction {}

  record OutputTo(Part port) implements OldAction {}

  record TurnBack() implements OldAction {}

  record Write(FieldBits bits) implements OldAction {}

  record Copy(Part from, Part to) implements OldAction {}

  record PushVlan() implements OldAction {}

  record LookUp(int table) implements OldAction {}

  record Group(long id) implements OldAction {}

  record Flood() implements OldAction {}

  /** Each bucket gets a copy. */
  record Copies(List<List<OldAction>> buckets) implements OldAction {}

  /** The reason completes "this flow". */
  record Unsupported(String reason) implements OldAction {}
}
