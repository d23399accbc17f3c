/** Follows the provider's guards to the switches, and finds lost ones there. */
package dev.hitless.controller.core.guard;
