/** The state that the ledger's records produce. Deterministic, and without I/O beyond its store. */
package dev.hitless.ledger.state;
