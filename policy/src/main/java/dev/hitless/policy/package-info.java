/**
 * What operators commit, as plain values, with no I/O. Start with {@link
 * dev.hitless.policy.Policy}, one version of a tenant's rules and attachments. It has a {@link
 * dev.hitless.policy.Slice} for each switch, and a {@link dev.hitless.policy.Change} turns it into
 * the next version. {@link dev.hitless.policy.LiveSlice} is what a switch holds while several
 * versions are in use.
 */
package dev.hitless.policy;
