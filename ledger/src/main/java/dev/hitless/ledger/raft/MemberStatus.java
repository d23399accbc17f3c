package dev.hitless.ledger.raft;

import java.time.Duration;
import java.util.Optional;

/**
 * How a member answered a roll call.
 *
 * @param caughtUp it is through the start gate and has loaded its state
 * @param lastIndex where its log ends; -1 if it is empty or unreachable
 * @param sinceContact the time since it last answered the asking member, if it ever has
 * @param release empty if it is unreachable
 * @param restartsUnaided after a restart on the same machine and disk it would vote at once
 */
public record MemberStatus(
    Member member,
    boolean voter,
    boolean reachable,
    boolean caughtUp,
    long lastIndex,
    Optional<Duration> sinceContact,
    String release,
    boolean restartsUnaided) {}
