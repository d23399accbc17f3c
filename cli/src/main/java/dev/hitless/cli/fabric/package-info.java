/** The commands about switches and links. */
package dev.hitless.cli.fabric;
