package dev.hitless.ledger.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.wire.replication.Parcel;
import java.util.List;

/**
 * A parcel at its origin.
 *
 * @param withdrawals of the records that it holds, or completes
 */
record PackedParcel(Parcel parcel, List<Withdrawal> withdrawals) {
  /**
   * The parcel as it may be sent now. An earlier copy may still land, and then the log drops this
   * one as a repeat.
   */
  Parcel withoutWithdrawn() {
    Parcel.Builder now = parcel.toBuilder();
    for (int index = 0; index < withdrawals.size(); index++) {
      if (withdrawals.get(index).substitute().orElse(null) instanceof byte[] substitute) {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(substitute);
        if (parcel.hasPart()) {
          now.clearPart().addRecords(bytes);
        } else {
          now.setRecords(index, bytes);
        }
      }
    }
    return now.build();
  }
}
