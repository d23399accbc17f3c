package dev.hitless.controller.reach;

import dev.hitless.controller.event.CallId;
import dev.hitless.ledger.state.ControllerId;

/** Where the answer to a call goes: the start of the controller that took it from the client. */
public record Caller(ControllerId controller, long incarnation, CallId id) {}
