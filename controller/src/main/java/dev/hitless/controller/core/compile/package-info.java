/** Compiles network files against the ledger, on worker threads. */
package dev.hitless.controller.core.compile;
