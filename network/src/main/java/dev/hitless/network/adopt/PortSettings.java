package dev.hitless.network.adopt;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The settings by which a bridge's ports drop packets, whatever its flows say. */
final class PortSettings {
  /** A comment, since {@code ovs-ofctl} prints no such line, and 0.9.0 would refuse one. */
  private static final Pattern LINE =
      Pattern.compile("# port (\\d{1,5}) (protected|no-forward|no-receive)");

  private record Setting(int port, String name) {}

  private final Set<Setting> settings = new HashSet<>();

  /** Passes over a line that is not one of {@code hitless-steer}'s about a port. */
  void read(String line) {
    Matcher words = LINE.matcher(line);
    if (words.matches()) {
      settings.add(new Setting(Integer.parseInt(words.group(1)), words.group(2)));
    }
  }

  boolean receives(int port) {
    return !has(port, "no-receive");
  }

  boolean forwards(int inPort, int outPort) {
    return !has(outPort, "no-forward") && !(has(inPort, "protected") && has(outPort, "protected"));
  }

  private boolean has(int port, String name) {
    return settings.contains(new Setting(port, name));
  }
}
