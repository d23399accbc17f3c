package dev.hitless.trust;

import java.nio.file.AccessDeniedException;
import org.jspecify.annotations.Nullable;

/** A certificate, key or token file can't be made or used. The message is for the operator. */
public final class TrustException extends RuntimeException {
  TrustException(String message) {
    super(message);
  }

  TrustException(String message, Throwable cause) {
    super(message + ": " + reason(cause), cause);
  }

  private static @Nullable String reason(Throwable cause) {
    return cause instanceof AccessDeniedException
        ? "permission denied for the user " + System.getProperty("user.name")
        : cause.getMessage();
  }
}
