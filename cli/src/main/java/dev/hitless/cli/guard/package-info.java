/** The commands for the provider's own rules. */
package dev.hitless.cli.guard;
