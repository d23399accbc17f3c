/**
 * An agent's decisions: takeover, the fence, admission and re-reads. Nothing here has a thread, a
 * clock, a socket or randomness, so the simulation runs the code that ships.
 */
package dev.hitless.agent.core;
