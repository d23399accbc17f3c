package dev.hitless.ledger.store;

import java.nio.file.Path;

/** The store's disk is full, or its files are damaged. The store can't be used any more. */
public final class StoreFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  StoreFailure(String doing, Path directory, Throwable cause) {
    super("can't " + doing + " the store in " + directory + ": " + cause.getMessage(), cause);
  }
}
