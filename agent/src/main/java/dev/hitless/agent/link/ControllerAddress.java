package dev.hitless.agent.link;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a controller listens for agents. */
public record ControllerAddress(String host, int port) {
  private static final Pattern FORM = Pattern.compile("\\[?([\\w.:-]+?)]?:(\\d{1,5})");

  public static ControllerAddress parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(2)) > 0xffff) {
      throw new IllegalArgumentException("'%.80s' is not HOST:PORT".formatted(text));
    }
    return new ControllerAddress(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
