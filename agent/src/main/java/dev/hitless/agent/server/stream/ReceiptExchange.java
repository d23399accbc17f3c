package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.WitnessFiles;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Reports;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the receipts that one stream or channel brings, and shows them on it. Confined to its
 * dialer's loop.
 */
record ReceiptExchange(ConnectionContext dialer, Consumer<Reports> stream) {
  /** Before the hello, which ends a controller's doubt of its ledger. */
  void showLatest() {
    show(dialer.revoked().receiptsInForce());
  }

  void obey(Orders orders) {
    if (orders.hasKeep()) {
      keep(orders.getKeep());
    }
    if (orders.hasReceiptsBefore()) {
      long seal = orders.getReceiptsBefore();
      show(dialer.revoked().receiptsInForceBefore(seal));
      stream.accept(Reports.newBuilder().setKept(seal).build());
    }
  }

  private void show(List<Receipt> receipts) {
    if (!receipts.isEmpty()) {
      stream.accept(Reports.newBuilder().addAllReceipts(receipts).build());
    }
  }

  private void keep(Receipt receipt) {
    Reports kept = Reports.newBuilder().setKept(receipt.getSeal()).build();
    WitnessFiles witnessFiles = dialer.revoked().witnessed();
    boolean isSealed = receipt.getMark().getSeal() != 0;
    if (isSealed) {
      witnessFiles.raise(receipt.getMark(), dialer.disk());
    }
    dialer
        .disk()
        .execute(
            () -> {
              if (dialer.revoked().receipts().keep(receipt) && (!isSealed || witnessFiles.sync())) {
                dialer.loop().execute(() -> stream.accept(kept));
              }
            });
  }
}
