/** Takes a live fabric over from another controller, tenant by tenant. */
package dev.hitless.cli.adopt;
