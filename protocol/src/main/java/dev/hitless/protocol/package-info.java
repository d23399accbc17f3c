/** The operator API, the agent stream and the ledger records, and their mapping to policy. */
package dev.hitless.protocol;
