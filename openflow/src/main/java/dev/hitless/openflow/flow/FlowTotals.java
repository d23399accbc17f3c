package dev.hitless.openflow.flow;

/** How many entries a filter selects, and how many packets have hit them. */
public record FlowTotals(long flows, long packets) {}
