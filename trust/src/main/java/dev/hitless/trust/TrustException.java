package dev.hitless.trust;

/** A certificate, key or token file can't be made or used. The message is for the operator. */
public final class TrustException extends RuntimeException {
  TrustException(String message) {
    super(message);
  }

  TrustException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
