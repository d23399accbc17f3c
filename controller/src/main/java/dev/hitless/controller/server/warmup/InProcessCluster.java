package dev.hitless.controller.server.warmup;

import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.server.node.ControllerSettings;
import dev.hitless.controller.server.stream.ControllerAddresses;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.trust.Authority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** The settings of a cluster of real controllers that live in one process and one folder. */
public final class InProcessCluster {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

  private InProcessCluster() {}

  /**
   * Makes an authority of its own in the folder, so nothing outside can take part. It listens on a
   * loopback address of its own, where it can take no port from anybody else.
   */
  public static List<ControllerSettings> in(Path folder, List<String> names) throws IOException {
    var random = ThreadLocalRandom.current();
    String host =
        "127.%d.%d.%d"
            .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
    Path certificates = folder.resolve("certificates");
    Authority authority = Authority.in(certificates);
    List<InetSocketAddress> ports = freePorts(host, 4 * names.size());
    var listening = new ArrayList<ControllerSettings.Listening>();
    var members = new ArrayList<ControllerAddresses>();
    for (String name : names) {
      authority.issueController(name, List.of(host));
      var own =
          new ControllerSettings.Listening(
              ports.removeLast(), ports.removeLast(), ports.removeLast(), ports.removeLast());
      listening.add(own);
      members.add(
          new ControllerAddresses(
              name,
              host + ":" + own.ledger().getPort(),
              host + ":" + own.peers().getPort(),
              Optional.empty()));
    }
    var settings = new ArrayList<ControllerSettings>();
    for (int i = 0; i < names.size(); i++) {
      settings.add(
          new ControllerSettings(
              new ControllerId(names.get(i)),
              folder.resolve(names.get(i)),
              certificates,
              listening.get(i),
              members,
              false,
              ELECTION_TIMEOUT,
              CoreSettings.DEFAULT));
    }
    return settings;
  }

  private static List<InetSocketAddress> freePorts(String host, int count) throws IOException {
    var sockets = new ArrayList<ServerSocket>();
    var addresses = new ArrayList<InetSocketAddress>();
    try {
      while (sockets.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getByName(host)));
        addresses.add(new InetSocketAddress(host, sockets.getLast().getLocalPort()));
      }
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
    return addresses;
  }
}
