/** The Java client: retries, hedging and finding a live controller. */
package dev.hitless.client;
