package dev.hitless.controller.core.rollout;

/** How a token names tenants and switches: by a name, or by a prefix that ends in a star. */
public final class NamePatterns {
  private NamePatterns() {}

  public static boolean covers(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
        : name.equals(pattern);
  }
}
