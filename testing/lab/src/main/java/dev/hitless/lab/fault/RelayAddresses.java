package dev.hitless.lab.fault;

import dev.hitless.lab.deploy.Routes;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The routes through relays that another process runs.
 *
 * @param relayPorts by the controller's port that each leads to
 */
record RelayAddresses(
    Map<String, List<String>> bySwitch,
    Map<String, List<String>> ofHubsBySwitch,
    Map<String, List<String>> byHub,
    Map<Integer, Integer> relayPorts)
    implements Routes {

  @Override
  public Optional<List<String>> detourFrom(String switchId) {
    return Optional.ofNullable(bySwitch.get(switchId));
  }

  @Override
  public Optional<List<String>> detourToHubs(String switchId) {
    return Optional.ofNullable(ofHubsBySwitch.get(switchId));
  }

  @Override
  public Optional<List<String>> detourFromHub(String hub) {
    return Optional.ofNullable(byHub.get(hub));
  }

  @Override
  public String amongControllers(String host, int port) {
    return host + ":" + relayPorts.getOrDefault(port, port);
  }
}
