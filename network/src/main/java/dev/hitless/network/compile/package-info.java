/** Turns a network into rules over a fabric. */
package dev.hitless.network.compile;
