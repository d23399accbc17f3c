package dev.hitless.controller.api;

import dev.hitless.policy.Change;

/** How large a request may be. An empty rule takes two bytes to send, so items are counted too. */
final class Limits {
  static final int MOST_BYTES = 128 << 20;

  private Limits() {}

  static ProblemException tooLarge() {
    return ProblemException.invalid(
        "a request may take %d MiB at most. Split the change".formatted(MOST_BYTES >> 20));
  }

  static void requireListItems(int count) {
    if (count > Change.MOST_ENTRIES) {
      throw ProblemException.invalid(
          "a request may list %d items at most. Split the change".formatted(Change.MOST_ENTRIES));
    }
  }
}
