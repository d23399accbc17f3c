/** The command that traces one packet through a policy. */
package dev.hitless.cli.packet;
