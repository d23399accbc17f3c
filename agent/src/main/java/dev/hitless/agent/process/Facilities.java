package dev.hitless.agent.process;

import dev.hitless.agent.disk.Witness;
import dev.hitless.agent.link.ConnectWait;
import dev.hitless.agent.link.Names;
import dev.hitless.agent.link.Redialer;
import dev.hitless.policy.SwitchId;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the agents of one process share.
 *
 * @param disk runs the calls that wait for the disk. Each agent has one under way at most for its
 *     fence, and one for revocations
 * @param rehearsed completes after the {@link Rehearsal}
 * @param hasNoMaster is told of such a switch. If all are, the rehearsal only delays their refill
 */
record Facilities(
    Executor disk,
    EventLoopGroup linkLoops,
    Redialer redialer,
    Names names,
    ConnectWait connectWait,
    Witness witness,
    Duration rereadPeriod,
    CompletableFuture<?> rehearsed,
    Consumer<SwitchId> hasNoMaster) {}
