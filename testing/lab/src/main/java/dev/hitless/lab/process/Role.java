package dev.hitless.lab.process;

import java.util.stream.Stream;

/** The kinds of process that a lab starts. */
public enum Role {
  CONTROLLER("c", "controllers"),
  HUB("hub-", "hubs"),
  AGENT("agents-", "agents"),
  SWITCH("switches-", "switches");

  private final String prefix;
  private final String plural;

  Role(String prefix, String plural) {
    this.prefix = prefix;
    this.plural = plural;
  }

  public static Role of(String processName) {
    return Stream.of(values())
        .filter(role -> processName.startsWith(role.prefix))
        .findAny()
        .orElseThrow();
  }

  public String processName(int number) {
    return prefix + number;
  }

  /** Which of the files in {@code packaging/jvm} it starts with. */
  String jvmKind() {
    return this == CONTROLLER ? "controller" : "agent";
  }

  public String plural() {
    return plural;
  }
}
