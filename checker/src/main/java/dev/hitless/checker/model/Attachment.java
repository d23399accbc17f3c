package dev.hitless.checker.model;

/** A VLAN on an edge port. */
public record Attachment(String switchId, int port, int vlan) implements Entry {
  @Override
  public Attachment identity() {
    return this;
  }

  @Override
  public String toString() {
    return switchId + " port " + port + " vlan " + vlan;
  }
}
