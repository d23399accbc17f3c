/**
 * OpenFlow 1.4 as bytes. openflowj encodes the control messages. Flow entries, which travel by the
 * million, go straight between bytes and {@link dev.hitless.openflow.flow.Flow}, and so do the two
 * kinds of message in which Open vSwitch puts extensions that openflowj can't read: errors and
 * table features. Readers throw {@link dev.hitless.openflow.flow.OpenFlowException} with the error
 * that a switch should answer, or {@link IndexOutOfBoundsException} if the message is cut short.
 */
package dev.hitless.openflow.wire;
