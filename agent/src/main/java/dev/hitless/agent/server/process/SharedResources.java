package dev.hitless.agent.server.process;

import dev.hitless.agent.server.disk.WriteLog;
import dev.hitless.agent.server.stream.ConnectWait;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What the agents of one process share. Only those of one lane share the handshakes.
 *
 * @param disk runs the calls that wait for the disk. Each agent has one under way at most for its
 *     fence, and one for revocations
 * @param workers take the long steps of a {@link CoreRunner}
 * @param warmUp starts the {@link AgentWarmUp}, once. A switch that has no agent doesn't wait for
 *     it
 */
record SharedResources(
    Executor disk,
    Executor workers,
    ReconnectPacer reconnectPacer,
    HandshakeQueue handshakes,
    HostResolver hostResolver,
    ConnectWait connectWait,
    WriteLog writeLog,
    Duration rereadPeriod,
    Supplier<CompletableFuture<?>> warmUp) {}
