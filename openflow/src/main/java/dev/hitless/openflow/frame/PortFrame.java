package dev.hitless.openflow.frame;

/** A frame that a switch hands to its controller, or is handed, with the port that it concerns. */
public record PortFrame(int port, byte[] bytes) {}
