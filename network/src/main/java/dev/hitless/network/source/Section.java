package dev.hitless.network.source;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The parts of a network file whose items an edit can name. */
public enum Section {
  SUBNETS,
  GROUPS,
  ENDPOINTS,
  RULES;

  /** As the file spells it. */
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What one of its items is called. */
  public String singular() {
    return key().substring(0, key().length() - 1);
  }

  static Optional<Section> withKey(String key) {
    return Stream.of(values()).filter(each -> each.key().equals(key)).findFirst();
  }
}
