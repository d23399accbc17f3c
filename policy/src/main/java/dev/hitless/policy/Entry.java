package dev.hitless.policy;

/** One item of a slice. It doesn't name its switch: the slice's place does. */
public sealed interface Entry permits Rule, Attachment {}
