/** Where the ledger's state lives: ordered keys and values, in RocksDB or in memory. */
package dev.hitless.ledger.store;
