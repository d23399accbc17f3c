/** OpenFlow connections over Unix and TCP sockets, and the client that drives a switch by one. */
package dev.hitless.openflow.connection;
