package dev.hitless.cli.agreement;

import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Port;

/** A packet, and the attachment where it enters. */
record Sending(Port entry, int vlan, Packet packet) {}
