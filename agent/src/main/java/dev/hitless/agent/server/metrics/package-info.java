/** The agents' own numbers, for Prometheus. */
package dev.hitless.agent.server.metrics;
