package dev.hitless.protocol;

/**
 * Carries the request id of a change that is not a commit. The first release refuses a field that
 * it doesn't know, but passes over a header.
 */
public final class RequestIdHeader {
  public static final String NAME = "hitless-request-id";
  public static final String RULE = "must be 1 to 256 characters of ASCII, with no space";

  private RequestIdHeader() {}

  public static boolean allows(String id) {
    return id.matches("\\p{Graph}{1,256}");
  }
}
