/** Records and the state that they produce; Ratis, RocksDB and the start gate. */
package dev.hitless.ledger;
