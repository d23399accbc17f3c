package dev.hitless.openflow.flow;

/** What a connection may do to a switch, in OpenFlow's numbering. Only a slave can't write. */
public enum Role {
  /** In a request: asks for the current role. */
  NO_CHANGE,
  EQUAL,
  MASTER,
  SLAVE
}
