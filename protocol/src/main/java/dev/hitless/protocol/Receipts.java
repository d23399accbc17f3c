package dev.hitless.protocol;

import dev.hitless.policy.DigestKey;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Receipt;

/** Seals the receipts of revocations, so that one agent's copy is proof enough. */
public final class Receipts {
  /** An agent keeps that many, and sends them on each new stream. */
  public static final int MAX_KEPT = 256;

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
