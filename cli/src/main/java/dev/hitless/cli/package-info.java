/** The hitless command. */
package dev.hitless.cli;
