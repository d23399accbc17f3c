/** Histories, a reference model and one check per promise. */
package dev.hitless.checker;
