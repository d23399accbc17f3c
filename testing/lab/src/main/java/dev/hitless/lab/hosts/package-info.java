/** Unmodified Linux machines at the edge ports of a lab. */
package dev.hitless.lab.hosts;
