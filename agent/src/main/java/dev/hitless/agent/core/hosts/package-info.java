/** What the agent does for the hosts at its edge ports. */
package dev.hitless.agent.core.hosts;
