package dev.hitless.cli;

import java.util.List;
import java.util.Map;

/** The commands of {@code testing/}, which ship in a second archive and are loaded as a service. */
public interface TestRig {
  /** Each with its name, in the order of the help. */
  List<Map.Entry<String, Class<?>>> commands();

  /** Further subcommands of {@code hitless switch}. */
  List<Class<?>> switchCommands();

  /** Whether this is a failure whose message is meant for the user. */
  boolean explains(Throwable failure);
}
