package dev.hitless.ledger.state;

import dev.hitless.policy.Version;

/**
 * The versions that a silent edge may be stamping, which therefore stay live. No flip may go to
 * that edge until the range is widened.
 */
public record Pin(Version from, Version through) {
  private static final Version ENDLESS = new Version(Integer.MAX_VALUE);

  public boolean isWidened() {
    return through.equals(ENDLESS);
  }

  public boolean covers(Version version) {
    return !version.isBefore(from) && !through.isBefore(version);
  }

  Pin widened() {
    return new Pin(from, ENDLESS);
  }
}
