/** Which channel leads where. It has no thread, clock or socket. */
package dev.hitless.hub.core;
