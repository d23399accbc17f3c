package dev.hitless.agent.server.device;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Empties the flow cache of a user-space datapath. Most of these commands reach all of the daemon's
 * datapaths, and a purge of the kernel's can abort it. See journal/decisions/flow-cache-lag.md.
 */
record CacheEmptier(JsonRpc control, String datapath) {
  private static final String PURGE = "revalidator/purge";
  private static final String FLUSH = "dpctl/del-flows";
  private static final String RESTART_EMPTY = "upcall/enable-megaflows";
  private static final String SET_LIMIT = "upcall/set-flow-limit";
  private static final Pattern LIMIT = Pattern.compile("\\(limit ([0-9]+)\\)");

  /**
   * A purge skips a flow that is locked, and a flushed flow isn't cached again until a purge.
   * Beside another datapath the daemon is asked for megaflows, which it has by default. It then
   * empties all caches with its threads stopped, so that none is installing a flow.
   */
  void empty() throws IOException {
    if (limitsOfDatapaths().size() > 1) {
      control.call(RESTART_EMPTY);
      return;
    }
    control.call(PURGE);
    control.call(FLUSH, datapath);
    control.call(PURGE);
  }

  /**
   * Lets all packets see that change at once. {@link #empty} must follow. The daemon raises the
   * limit again after each pass over the cache, so an agent that dies here leaves it without one
   * for no longer.
   *
   * @param turn keeps another flip from putting the limit back meanwhile
   */
  void keepEmptyFor(Runnable change, DatabaseLock turn) throws IOException, InterruptedException {
    turn.holdFor(() -> keepEmptyFor(change));
  }

  private void keepEmptyFor(Runnable change) throws IOException {
    List<String> limits = limitsOfDatapaths();
    if (limits.size() != 1) {
      change.run();
      return;
    }
    try {
      control.call(SET_LIMIT, "0");
      control.call(PURGE);
      // A pass may have ended during the purge, which hands the packets' counts to the tables.
      control.call(SET_LIMIT, "0");
      control.call(FLUSH, datapath);
      change.run();
    } finally {
      // With 0, an agent that was paused here knows the limit.
      if (!limits.getFirst().equals("0")) {
        control.call(SET_LIMIT, limits.getFirst());
      }
    }
  }

  private List<String> limitsOfDatapaths() throws IOException {
    String shown = control.call("upcall/show").getAsString();
    return LIMIT.matcher(shown).results().map(each -> each.group(1)).toList();
  }
}
