package dev.hitless.policy;

/** What a rule does with a packet. */
public sealed interface Action {
  Action DROP = new Drop();

  /** Discards the packet. */
  record Drop() implements Action {
    @Override
    public String toString() {
      return "drop";
    }
  }

  /** Sends the packet onto a link or, with a VLAN, to one of the tenant's attachments. */
  record Output(int port, int vlan, int setDscp) implements Action {
    public static final int NO_VLAN = 0;
    public static final int KEEP_DSCP = -1;

    public Output {
      InvalidPolicyException.requireRange("output", port, 1, Port.HIGHEST);
      if (vlan != NO_VLAN && vlan != Attachment.UNTAGGED) {
        Attachment.requireVlanId(vlan);
      }
      if (setDscp != KEEP_DSCP) {
        InvalidPolicyException.requireRange("setDscp", setDscp, 0, 63);
      }
    }

    public boolean delivers() {
      return vlan != NO_VLAN;
    }

    @Override
    public String toString() {
      return (setDscp == KEEP_DSCP ? "" : "setDscp=" + setDscp + " ")
          + "output="
          + port
          + (delivers() ? " " + Attachment.describeVlan("vlan=", vlan) : "");
    }
  }
}
