package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.ControllerListFile;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controllers that an agent dials.
 *
 * @param pinned whether to keep to these even if a controller names others
 * @param lone whether an operator says that the cluster has one voter, for which nobody can vouch
 * @param given those that the agent was started with
 * @param areHubs whether the addresses are those of its hall's hubs instead
 */
public record ControllerList(
    List<ControllerAddress> addresses,
    boolean pinned,
    boolean lone,
    List<ControllerAddress> given,
    boolean areHubs) {
  private static final Logger log = LoggerFactory.getLogger(ControllerList.class);

  public static ControllerList ofHubs(List<ControllerAddress> hubs) {
    return new ControllerList(hubs, true, false, hubs, true);
  }

  public ControllerList(
      List<ControllerAddress> addresses,
      boolean pinned,
      boolean lone,
      List<ControllerAddress> given) {
    this(addresses, pinned, lone, given, false);
  }

  public ControllerList(List<ControllerAddress> addresses, boolean pinned, boolean lone) {
    this(addresses, pinned, lone, addresses);
  }

  /** With those that the agent before had been told of, since all that are given may have left. */
  ControllerList andThoseIn(ControllerListFile controllerListFile) {
    if (pinned) {
      return this;
    }
    Stream<ControllerAddress> noted =
        controllerListFile.dialledWith(flags()).stream().flatMap(ControllerList::addressIn);
    return new ControllerList(
        Stream.concat(addresses.stream(), noted).distinct().toList(), false, lone, given);
  }

  private static Stream<ControllerAddress> addressIn(String line) {
    try {
      return Stream.of(ControllerAddress.parseNoted(line));
    } catch (IllegalArgumentException e) {
      log.warn("A line of the note of controllers is left out: {}", e.getMessage());
      return Stream.empty();
    }
  }

  /** The note's first line, which every release must write alike. */
  private String flags() {
    return given.stream().map(each -> each.host() + ":" + each.port()).toList().toString();
  }

  void writeTo(ControllerListFile controllerListFile, Executor disk) {
    List<String> learnt =
        addresses.stream().filter(each -> !given.contains(each)).map(String::valueOf).toList();
    controllerListFile.set(flags(), learnt, disk);
  }
}
