/** What one caller may take of a port, so that the others always get in. */
package dev.hitless.trust.limit;
