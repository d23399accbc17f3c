/**
 * The replicated log: Apache Ratis behind the start gate, applied to a store.
 *
 * <p>A record waits in the {@code Packer}, goes to the leader in a parcel through the {@code
 * Proposer}, to each follower through a {@code Replicator} and the {@code Doorkeeper}, and comes
 * back out through the {@code Applier} and the {@code Unpacker}. Start at {@link
 * dev.hitless.ledger.log.ReplicatedLog}.
 */
package dev.hitless.ledger.log;
