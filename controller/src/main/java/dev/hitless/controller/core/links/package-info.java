/** Which links carry packets, as the agents report it. */
package dev.hitless.controller.core.links;
