/** The OpenFlow connection that agent and switch share. */
package dev.hitless.openflow;
