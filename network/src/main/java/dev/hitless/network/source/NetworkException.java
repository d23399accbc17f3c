package dev.hitless.network.source;

/** A mistake in a network file. The message gives the file, the line and the fix. */
public final class NetworkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NetworkException(String message) {
    super(message, null, false, false);
  }
}
