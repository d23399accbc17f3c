package dev.hitless.hub.server;

import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.protocol.ServerOutput;
import dev.hitless.trust.Identity;
import dev.hitless.trust.TrustException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code hitless hub}. */
@Command(
    name = "hub",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Run a hub, which carries the streams of one hall's agents to the controllers.",
      "Run two for each hall. A hub keeps nothing, so either may be killed at any time."
    },
    footer = {
      "%nExample:",
      "  hitless hub --name east-1 --hall east --certificates /etc/hitless/pki \\",
      "    --controller c1:7101,c2:7101,c3:7101"
    })
public final class HubCommand implements Callable<Integer> {
  private static final Logger log = LoggerFactory.getLogger(HubCommand.class);

  @Spec private CommandSpec spec;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "As in its certificate.")
  private String name;

  @Option(
      names = "--hall",
      required = true,
      paramLabel = "HALL",
      description = "As in its certificate.")
  private String hall;

  @Option(
      names = "--listen",
      defaultValue = "0.0.0.0:7104",
      paramLabel = "HOST:PORT",
      description = "Where it listens for agents. Default: ${DEFAULT-VALUE}.")
  private String listen;

  @Option(
      names = "--controller",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where a controller listens for agents. Name them all.")
  private List<String> controllers;

  @Option(
      names = "--only-these-controllers",
      description = "Keep to those addresses, even if the controllers name others.")
  private boolean isPinned;

  @Option(
      names = "--lone-controller",
      description = "As for an agent: obey a controller that no other vouches for.")
  private boolean loneController;

  @Option(
      names = "--certificates",
      required = true,
      paramLabel = "DIR",
      description = "Holds ca.pem and the hub's certificate, as hitless certs makes them.")
  private Path certificates;

  @Override
  public Integer call() {
    ServerOutput.stopBlocking(lines -> log.warn(ServerOutput.DROPPED, lines));
    var failure = new CompletableFuture<Throwable>();
    try (var _ = new HubServer(settings(), failure::complete)) {
      log.error("the hub stops, and its agents go on through the other", failure.join());
    } catch (IllegalArgumentException | TrustException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage());
    } catch (IOException e) {
      spec.commandLine().getErr().println("Can't start: " + e.getMessage());
    }
    return 1;
  }

  private HubSettings settings() {
    InetSocketAddress address = HostAndPort.parse(listen);
    return new HubSettings(
        Identity.hub(name, hall),
        certificates,
        new InetSocketAddress(address.getHostString(), address.getPort()),
        new ControllerList(
            controllers.stream().map(ControllerAddress::parse).toList(), isPinned, loneController));
  }
}
