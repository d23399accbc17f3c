package dev.hitless.openflow.flow;

/**
 * An entry that uses a field, an action or a timeout outside the subset, with enough to delete it.
 *
 * @param encodedMatch as the switch sent it
 */
public record ForeignFlow(int table, int priority, long cookie, byte[] encodedMatch) {}
