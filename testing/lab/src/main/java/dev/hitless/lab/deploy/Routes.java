package dev.hitless.lab.deploy;

import dev.hitless.lab.dataplane.Cables;
import java.util.List;
import java.util.Optional;

/** The addresses that processes are told to dial, which a run may bend through its relays. */
public interface Routes {
  Routes DIRECT = new Routes() {};

  /** The controllers' addresses for this switch's agent, if not their own. */
  default Optional<List<String>> detourFrom(String switchId) {
    return Optional.empty();
  }

  /** The addresses of its hall's hubs for this switch's agent, if not their own. */
  default Optional<List<String>> detourToHubs(String switchId) {
    return Optional.empty();
  }

  /** The controllers' addresses for this hub, if not their own. */
  default Optional<List<String>> detourFromHub(String hub) {
    return Optional.empty();
  }

  /** What carries the frames between Open vSwitches, if they don't dial each other. */
  default Optional<Cables> cables() {
    return Optional.empty();
  }

  /** Where other controllers dial one that listens here. */
  default String amongControllers(String host, int port) {
    return host + ":" + port;
  }
}
