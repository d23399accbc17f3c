/**
 * What the agent, the built-in switch and the lab share. {@code flow} has flow entries as values,
 * {@code wire} their OpenFlow encoding, and {@code connection} the sockets. {@code frame} reads and
 * makes Ethernet frames. {@code plane} is the built-in switch's own protocol for links and probes,
 * and {@code ovs} starts an Open vSwitch for a test.
 */
package dev.hitless.openflow;
