package dev.hitless.agent.link;

import dev.hitless.agent.disk.ControllersNote;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * The controllers that an agent dials.
 *
 * @param pinned whether to keep to these even if a controller names others
 * @param given those that the agent was started with
 */
public record Controllers(
    List<ControllerAddress> addresses, boolean pinned, List<ControllerAddress> given) {
  public Controllers(List<ControllerAddress> addresses, boolean pinned) {
    this(addresses, pinned, addresses);
  }

  /** With those that the agent before had been told of, since all that are given may have left. */
  Controllers andThoseIn(ControllersNote note) {
    if (pinned) {
      return this;
    }
    try {
      Stream<ControllerAddress> noted =
          note.dialledWith(given.toString()).stream().map(ControllerAddress::parse);
      return new Controllers(
          Stream.concat(addresses.stream(), noted).distinct().toList(), false, given);
    } catch (IllegalArgumentException _) {
      return this;
    }
  }

  void writeTo(ControllersNote note, Executor disk) {
    List<String> learnt =
        addresses.stream().filter(each -> !given.contains(each)).map(String::valueOf).toList();
    note.set(given.toString(), learnt, disk);
  }
}
