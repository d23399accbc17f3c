/** The commands that commit: plan, apply, confirm and rollback. */
package dev.hitless.cli.change;
