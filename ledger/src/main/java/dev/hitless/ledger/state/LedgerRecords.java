package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.LedgerRecordOrBuilder;
import java.io.IOException;

/**
 * Records as the log holds them. A replica that skipped a part of one would stay wrong for good.
 */
public final class LedgerRecords {
  private static final Parser<LedgerRecord> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(LedgerRecord.parser());

  private LedgerRecords() {}

  /** Throws if it is damaged or, from format level 7, has anything that this build doesn't know. */
  public static LedgerRecord read(ByteString bytes) {
    LedgerRecord known = parse(KNOWN_FIELDS, bytes);
    if (known.getSerializedSize() == bytes.size()) {
      return known;
    } else if (EarlierRules.STRICT_RECORDS.isOnAt(known.getLevel())) {
      throw new IllegalStateException(
          "%s has written a record of format level %d that this build understands only in part. Upgrade this controller"
              .formatted(known.getAuthor(), known.getLevel()));
    }
    return parse(LedgerRecord.parser(), bytes);
  }

  /** The level to send it under. Any release may skip a vouch for a note that it doesn't keep. */
  public static int levelFor(LedgerRecordOrBuilder record, int ledgerLevel) {
    return record.hasNotedStartVouch() ? FormatLevel.FIRST_RELEASE : ledgerLevel;
  }

  /**
   * A client may send fields that no controller knows, and must not stop the replicas by that. Only
   * an administrator's record takes messages over from a client.
   */
  public static LedgerRecord withoutUnknownFields(LedgerRecord record) {
    return record.hasAdmin() ? parse(KNOWN_FIELDS, record.toByteString()) : record;
  }

  private static LedgerRecord parse(Parser<LedgerRecord> parser, ByteString bytes) {
    try {
      CodedInputStream uncopied = bytes.newCodedInput();
      uncopied.enableAliasing(true);
      return parser.parseFrom(uncopied);
    } catch (IOException damaged) {
      throw new IllegalStateException("the log holds a record that can't be read", damaged);
    }
  }

  /**
   * What is sent in place of a record whose time is up. A tenant's keeps its fence and no more, so
   * that a copy of the original which lands after it is stale (rule 10).
   */
  public static LedgerRecord withdrawn(LedgerRecord record) {
    LedgerRecord.Builder empty = record.toBuilder().clearKind();
    if (record.hasTenant()) {
      empty
          .getTenantBuilder()
          .setTenant(record.getTenant().getTenant())
          .setEpoch(record.getTenant().getEpoch())
          .setReadRevision(record.getTenant().getReadRevision());
    }
    return empty.build();
  }
}
