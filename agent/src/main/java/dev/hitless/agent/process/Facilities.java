package dev.hitless.agent.process;

import dev.hitless.agent.disk.Witness;
import dev.hitless.agent.link.ConnectWait;
import dev.hitless.agent.link.Names;
import dev.hitless.agent.link.Redialer;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What the agents of one process share.
 *
 * @param disk runs the calls that wait for the disk. Each agent has one under way at most for its
 *     fence, and one for revocations
 * @param rehearsed completes after the {@link Rehearsal}
 */
record Facilities(
    Executor disk,
    EventLoopGroup linkLoops,
    Redialer redialer,
    Names names,
    ConnectWait connectWait,
    Witness witness,
    Duration rereadPeriod,
    CompletableFuture<Void> rehearsed) {}
