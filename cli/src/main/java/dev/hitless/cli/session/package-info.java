/** What all operator commands share: finding the cluster, calling it, and failing. */
package dev.hitless.cli.session;
