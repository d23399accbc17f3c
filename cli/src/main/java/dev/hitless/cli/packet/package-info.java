/** The commands that follow one packet: trace in the policy, probe through the switches. */
package dev.hitless.cli.packet;
