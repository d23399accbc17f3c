/**
 * The protocol on a switch process's own socket. It carries frames between processes and to and
 * from edge ports, traces, reports of table changes, and administrative commands.
 */
package dev.hitless.openflow.plane;
