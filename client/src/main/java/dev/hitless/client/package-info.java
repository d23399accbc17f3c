/**
 * The Java client; start with {@link dev.hitless.client.HitlessClient}. It pings every controller
 * to know which are alive, and retries what fails. A commit whose answer is late is also
 * <em>hedged</em>: sent to a second controller under the same request id.
 */
package dev.hitless.client;
