package dev.hitless.trust.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The connections of one port. Those that have shown neither token nor certificate are kept apart,
 * so that no number of them can end one that has.
 */
public record ConnectionBudgets(Budget anonymous, Budget identified) {
  private static final long MAX_OPEN_FILES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount()
          : Long.MAX_VALUE;

  /** The anonymous get a fifth of the process's files at most, since the ledger needs some. */
  public static ConnectionBudgets of(int maxAnonymous, int maxIdentified, int maxPerCaller) {
    long anonymous = Math.min(maxAnonymous, MAX_OPEN_FILES / 5);
    return new ConnectionBudgets(
        new Budget(anonymous, anonymous * 5 / 6), new Budget(maxIdentified, maxPerCaller));
  }
}
