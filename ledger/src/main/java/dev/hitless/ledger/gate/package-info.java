/** When a member that has just started may take part in Raft again. No I/O. */
package dev.hitless.ledger.gate;
