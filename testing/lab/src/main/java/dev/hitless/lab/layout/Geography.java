package dev.hitless.lab.layout;

import dev.hitless.lab.LabException;
import java.time.Duration;

/**
 * The sites, such as data centres, among which controllers and groups of switches are dealt out in
 * turn.
 *
 * @param roundTripMs between any two sites, for all but the tenants' packets and the clients
 */
public record Geography(int sites, int roundTripMs) {
  public static final Geography ONE_SITE = new Geography(1, 0);

  public Geography {
    if (sites < 1 || roundTripMs < 0) {
      throw new LabException("--sites must be 1 or more, and --round-trip-ms 0 or more");
    }
  }

  /** Of the controller, or the group of switches, at that place in the layout. */
  public int siteOf(int index) {
    return index % sites;
  }

  public Duration delayBetween(int site, int other) {
    return site == other ? Duration.ZERO : Duration.ofMillis(roundTripMs).dividedBy(2);
  }
}
