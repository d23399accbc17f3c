/** The hub's process: its port for agents, and its streams to the controllers. */
package dev.hitless.hub.server;
