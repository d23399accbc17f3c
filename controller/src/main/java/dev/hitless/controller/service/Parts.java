package dev.hitless.controller.service;

import dev.hitless.controller.decider.Desk;
import dev.hitless.controller.link.AgentPort;
import dev.hitless.controller.link.PeerPort;
import dev.hitless.controller.metrics.CommitTimes;
import dev.hitless.ledger.log.ReplicatedLog;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.trust.Credentials;
import java.nio.file.Path;

/** The parts of a running controller that the API's calls work with. */
public record Parts(
    ControllerId self,
    Desk desk,
    ReplicatedLog log,
    AgentPort agents,
    PeerPort peers,
    OwnPart own,
    Credentials credentials,
    Health health,
    CommitTimes times,
    Path backups) {}
