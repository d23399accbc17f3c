/** Rules, attachments, changes and the fabric; validation, diff and digests. No I/O. */
package dev.hitless.policy;
