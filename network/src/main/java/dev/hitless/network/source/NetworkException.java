package dev.hitless.network.source;

/** A mistake in a network file. The message gives the file, the line and the fix. */
public final class NetworkException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final String UNKNOWN_NAME = "there is no endpoint ";

  NetworkException(String message) {
    super(message, null, false, false);
  }

  /** Whether a rule or a group names an endpoint or a group that the file doesn't have. */
  public boolean isAboutAnUnknownName() {
    return String.valueOf(getMessage()).contains(UNKNOWN_NAME);
  }
}
