package dev.hitless.controller.server.service;

import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.metrics.CommitTimes;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.controller.server.stream.PeerStreams;
import dev.hitless.ledger.raft.ReplicatedLog;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.trust.Credentials;
import java.nio.file.Path;

/** The parts of a running controller that the API's calls work with. */
public record ServiceContext(
    ControllerId self,
    CoreQueries coreQueries,
    ReplicatedLog log,
    ConnectedAgents agents,
    PeerStreams peers,
    LocalQueries localQueries,
    Credentials credentials,
    Readiness readiness,
    CommitTimes times,
    Path backups) {}
