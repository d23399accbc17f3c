/** Reads another controller's flows, compares their verdicts with a policy's, and imports them. */
package dev.hitless.network.adopt;
