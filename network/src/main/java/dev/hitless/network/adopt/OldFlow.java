package dev.hitless.network.adopt;

import java.util.List;

/**
 * One flow of another controller.
 *
 * @param unreadField a field of its match that is left out of {@code match}; empty if there is none
 * @param expires whether it has a time-out, as the flows do that a controller adds on demand
 */
record OldFlow(
    String file,
    int line,
    String text,
    int table,
    int priority,
    List<FieldBits> match,
    String unreadField,
    boolean expires,
    List<OldAction> actions) {
  String place() {
    return file + ":" + line;
  }
}
