package dev.hitless.network.source;

/**
 * Tells a tenant's network files from the other sources in its history, which may be any text. One
 * search reads only so much, since whoever stored them is not the one who waits for it.
 */
public final class NetworkSearch {
  /** Up to four megabytes that resemble networks. */
  private static final long STEPS = 200_000_000;

  private final String tenant;
  private long spent;

  public NetworkSearch(String tenant) {
    this.tenant = tenant;
  }

  public boolean isExhausted() {
    return spent >= STEPS;
  }

  /** It is quick, and misses none: a key may be spelt with escapes. */
  public static boolean mayBeNetwork(String source) {
    return source.contains("endpoints") || source.contains("\\");
  }

  public boolean isNetwork(String source) {
    if (!mayBeNetwork(source)) {
      return false;
    }
    var effort = new Effort(new SourceLocation(tenant, 1));
    try {
      YamlValue file = YamlValue.parse(tenant, source, effort);
      if (!file.require("tenant", "acme").text().equals(tenant)) {
        return false;
      }
      EndpointReader.read(file);
      return true;
    } catch (RuntimeException _) {
      // Even a bug in the reader must not let a stored text stop each owner in turn.
      return false;
    } finally {
      spent += effort.spent();
    }
  }
}
