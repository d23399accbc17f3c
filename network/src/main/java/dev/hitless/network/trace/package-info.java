/** Works out what a policy does with a packet. */
package dev.hitless.network.trace;
