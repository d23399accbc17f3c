package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Flow;
import java.util.List;

/**
 * A probe's passage through one switch.
 *
 * @param timeNanos by {@link WallClock}, with no change to the tables between then and the lookups
 * @param hits the entry that it hit in each traced table that it reached, in order
 */
public record Hop(String switchId, int inPort, long timeNanos, List<Flow> hits) {}
