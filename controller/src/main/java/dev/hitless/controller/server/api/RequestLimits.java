package dev.hitless.controller.server.api;

import dev.hitless.controller.server.access.Permission;
import dev.hitless.policy.Change;

/** How large a request may be. An empty rule takes two bytes to send, so items are counted too. */
final class RequestLimits {
  static final int MAX_BYTES = 128 << 20;

  /** About what a rule takes once it is parsed. */
  static final int BYTES_PER_ITEM = 200;

  /** Of objects and lists in an edit. Each takes up to three messages in binary form. */
  static final int MAX_DEPTH = 10;

  private static final int MAX_READ_BYTES = 16 << 10;
  private static final int MAX_PING_BYTES = 1 << 10;

  private RequestLimits() {}

  /** Both as it is sent and once it is unpacked. */
  static int maxBytes(ApiMethod<?, ?> endpoint) {
    if (endpoint.permission() == Permission.NONE) {
      return MAX_PING_BYTES;
    }
    return endpoint.permission().changes() ? MAX_BYTES : MAX_READ_BYTES;
  }

  static ProblemException tooLarge() {
    return ProblemException.invalid(
        "a request may take %d MiB at most. Split the change".formatted(MAX_BYTES >> 20));
  }

  static void requireBytes(int count, int maxBytes) {
    if (count > maxBytes) {
      throw maxBytes == MAX_BYTES
          ? tooLarge()
          : ProblemException.invalid(
              "this request may take %d KiB at most. Leave out what it doesn't need"
                  .formatted(maxBytes >> 10));
    }
  }

  static void requireListItems(int count) {
    if (count > Change.MAX_ENTRIES) {
      throw ProblemException.invalid(
          "a request may list %d items at most. Split the change".formatted(Change.MAX_ENTRIES));
    }
  }
}
