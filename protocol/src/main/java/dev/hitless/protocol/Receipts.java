package dev.hitless.protocol;

import dev.hitless.policy.DigestKey;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Receipt;

/** Seals the receipts of revocations, so that one agent's copy is proof enough. */
public final class Receipts {
  /** As many as a ledger can have tokens and revoked certificates. */
  public static final int MAX_KEPT = 20_000;

  /** An agent shows that many on each new stream, and as many older ones each time it is asked. */
  public static final int PAGE = 256;

  private Receipts() {}

  public static Receipt sealed(Receipt.Builder receipt, DigestKey key) {
    return receipt.setSeal(sealOf(receipt.build(), key)).build();
  }

  public static boolean isSealed(Receipt receipt, DigestKey key) {
    return receipt.getSeal() == sealOf(receipt, key);
  }

  private static long sealOf(Receipt receipt, DigestKey key) {
    Mark mark = receipt.getMark();
    return key.seal(
        String.join(
            "\n",
            "receipt",
            receipt.getCertificate(),
            receipt.getToken(),
            mark.getEpoch() + " " + mark.getPosition(),
            mark.getEpochHash() + " " + mark.getRecordHash()));
  }
}
