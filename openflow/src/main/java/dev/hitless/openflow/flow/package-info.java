/** Flow entries and changes to them, as plain values, for the subset of OpenFlow 1.4 in use. */
package dev.hitless.openflow.flow;
