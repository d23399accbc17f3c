package dev.hitless.hub.server;

import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.trust.Identity;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** All that a hub is given. */
public record HubSettings(
    Identity identity, Path certificates, InetSocketAddress address, ControllerList controllers) {}
