/** The fence, admission, and slices to flow entries and back. */
package dev.hitless.agent;
