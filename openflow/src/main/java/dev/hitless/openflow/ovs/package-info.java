/** Runs a real Open vSwitch that touches nothing else on the machine, for labs and tests. */
package dev.hitless.openflow.ovs;
