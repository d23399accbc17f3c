/** Text for people. */
package dev.hitless.cli.output;
