/** Checks a kept history again. */
package dev.hitless.lab.check;
