/** The commands that show tenants and what happens to them. */
package dev.hitless.cli.inspect;
