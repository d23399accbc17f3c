/** Slices to flow entries and back. {@link dev.hitless.agent.pipeline.Layout} has the overview. */
package dev.hitless.agent.pipeline;
