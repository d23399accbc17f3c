package dev.hitless.controller.core.underlay;

import dev.hitless.policy.Port;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Keeps routes off a link that has come back, for twice as long each time that it has failed
 * lately. A link that fails for the first time is used again at once.
 */
final class LinkDamper {
  private static final long FIRST_HOLD_MS = 2_000;
  private static final int MAX_DOUBLINGS = 5;
  private static final long FORGOTTEN_AFTER_MS = 300_000;

  private static final class History {
    int failures;
    boolean isDown;
    boolean failedWhileHeld;
    long changedMs;

    long heldUntilMs() {
      if (isDown) {
        return changedMs + (failedWhileHeld ? FIRST_HOLD_MS : 0);
      }
      return failures < 2
          ? changedMs
          : changedMs + (FIRST_HOLD_MS << Math.min(failures - 2, MAX_DOUBLINGS));
    }
  }

  private final Map<Port, History> links = new HashMap<>();
  private long nextChangeMs = Long.MAX_VALUE;

  /**
   * Returns the links that are held back. One that fails again stays among them for a while, so
   * that no route changes.
   */
  Set<Port> follow(Set<Port> down, long nowMs) {
    links.values().removeIf(link -> !link.isDown && nowMs - link.changedMs > FORGOTTEN_AFTER_MS);
    down.forEach(link -> links.computeIfAbsent(link, _ -> new History()));
    var held = new HashSet<Port>();
    nextChangeMs = Long.MAX_VALUE;
    links.forEach(
        (name, link) -> {
          if (link.isDown != down.contains(name)) {
            link.failedWhileHeld = link.failures > 0 && nowMs < link.heldUntilMs();
            link.isDown = !link.isDown;
            link.failures += link.isDown ? 1 : 0;
            link.changedMs = nowMs;
          }
          if (nowMs < link.heldUntilMs()) {
            held.add(name);
            nextChangeMs = Math.min(nextChangeMs, link.heldUntilMs());
          }
        });
    return held;
  }

  boolean isDownSince(Port name, long timeMs) {
    return links.get(name) instanceof History link && link.isDown && link.changedMs <= timeMs;
  }

  /** When the first hold ends. */
  long nextChangeMs() {
    return nextChangeMs;
  }
}
