/** Ethernet frames, the probes among them, and the traces that probes leave. */
package dev.hitless.openflow.frame;
