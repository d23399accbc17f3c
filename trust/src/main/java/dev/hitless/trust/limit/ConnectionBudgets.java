package dev.hitless.trust.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * The connections of one port. Those that have shown neither token nor certificate are kept apart,
 * so that no number of them can end one that has.
 *
 * @param files a connection that gets no permit is closed at once
 */
public record ConnectionBudgets(
    FairSharePool anonymous, FairSharePool identified, Semaphore files) {
  private static final long MAX_OPEN_FILES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? unix.getMaxFileDescriptorCount()
          : Long.MAX_VALUE;

  /** What all ports' limits leave enough of for 2,400 agents and the ledger, which dies without. */
  private static final long FILES_FOR_FULL_LIMITS = 32_768;

  private static final Semaphore SPARE_FILES =
      new Semaphore(Math.clamp(MAX_OPEN_FILES / 16 * 15 - 256, 64, Integer.MAX_VALUE));

  public static ConnectionBudgets of(int maxAnonymous, int maxIdentified, int maxPerCaller) {
    long anonymous = withinFileLimit(maxAnonymous);
    return new ConnectionBudgets(
        new FairSharePool(anonymous, anonymous * 5 / 6),
        new FairSharePool(maxIdentified, maxPerCaller),
        new Semaphore(Integer.MAX_VALUE));
  }

  /**
   * For the ports of agents and operators. However large the fabric, those two together leave files
   * for the ledger and the other controllers.
   */
  public ConnectionBudgets leavingFilesOver() {
    return new ConnectionBudgets(anonymous, identified, SPARE_FILES);
  }

  /** A limit on connections, lowered in proportion if the process may open few files. */
  public static int withinFileLimit(int connections) {
    long files = Math.min(MAX_OPEN_FILES, FILES_FOR_FULL_LIMITS);
    return (int) (connections * files / FILES_FOR_FULL_LIMITS);
  }
}
