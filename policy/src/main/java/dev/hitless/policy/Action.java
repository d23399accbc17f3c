package dev.hitless.policy;

/** What a rule does with a packet. */
public sealed interface Action {
  Action DROP = new Drop();

  /** Whether the packet goes to another switch. */
  default boolean sendsOn() {
    return this instanceof Towards || (this instanceof Output to && !to.delivers());
  }

  /** Discards the packet. */
  record Drop() implements Action {
    @Override
    public String toString() {
      return "drop";
    }
  }

  /**
   * Has the same switch look the packet up again, at a later stage. A packet arrives at each switch
   * at stage 0, and in no group.
   *
   * @param setSrcGroups the groups that its source is in from now on, or {@link #KEEP}
   */
  record NextStage(int stage, Groups setSrcGroups, Groups setDstGroups, boolean reopens)
      implements Action {
    /** Open vSwitch looks a packet up again 64 times at most, and other tables need a few. */
    public static final int HIGHEST = 48;

    public static final Groups KEEP = Groups.NONE;

    public NextStage {
      InvalidPolicyException.requireRange("nextStage", stage, 1, HIGHEST);
    }

    /** One that {@code reopens} makes the sender of a reply the one who opened its connection. */
    public NextStage(int stage, Groups setSrcGroups, Groups setDstGroups) {
      this(stage, setSrcGroups, setDstGroups, false);
    }

    @Override
    public String toString() {
      return describe("srcGroups=", setSrcGroups)
          + describe("dstGroups=", setDstGroups)
          + (reopens ? "reopen " : "")
          + "nextStage="
          + stage;
    }

    private static String describe(String label, Groups groups) {
      return groups.isEmpty() ? "" : label + groups + " ";
    }
  }

  /** Sends the packet onto a link or, with a VLAN, to one of the tenant's attachments. */
  record Output(int port, int vlan, int setDscp, boolean copies) implements Action {
    /** Where a delivery that copies has the switch look its copy up. */
    public static final int COPY_STAGE = NextStage.HIGHEST + 1;

    public static final int NO_VLAN = 0;
    public static final int KEEP_DSCP = -1;

    public Output {
      InvalidPolicyException.requireRange("output", port, 1, Port.HIGHEST);
      if (copies && (vlan == NO_VLAN || setDscp != KEEP_DSCP)) {
        throw new InvalidPolicyException("copy goes with a delivery that has no setDscp");
      }
      if (vlan != NO_VLAN && vlan != Attachment.UNTAGGED) {
        Attachment.requireVlanId(vlan);
      }
      if (setDscp != KEEP_DSCP) {
        InvalidPolicyException.requireRange("setDscp", setDscp, 0, 63);
      }
    }

    public Output(int port, int vlan, int setDscp) {
      this(port, vlan, setDscp, false);
    }

    public boolean delivers() {
      return vlan != NO_VLAN;
    }

    @Override
    public String toString() {
      return (setDscp == KEEP_DSCP ? "" : "setDscp=" + setDscp + " ")
          + "output="
          + port
          + (delivers() ? " " + Attachment.describeVlan("vlan=", vlan) : "")
          + (copies ? " copy" : "");
    }
  }

  /**
   * Has the underlay carry the packet to another switch, by any path that works. No switch between
   * applies the tenant's rules, and at the target it matches no rule that names an input port.
   *
   * @param label the target's, which a change is given when it is admitted
   */
  record Towards(SwitchId target, int label, int setDscp) implements Action {
    public Towards {
      ToLabel.requireValid(label, setDscp);
    }

    public Towards(SwitchId target, int setDscp) {
      this(target, SwitchLabels.UNLABELLED, setDscp);
    }

    @Override
    public String toString() {
      return (setDscp == Output.KEEP_DSCP ? "" : "setDscp=" + setDscp + " ") + "towards=" + target;
    }
  }

  /** {@link Towards} as a switch holds it, which knows no names. */
  record ToLabel(int label, int setDscp) implements Action {
    public ToLabel {
      requireValid(label, setDscp);
    }

    @Override
    public String toString() {
      return (setDscp == Output.KEEP_DSCP ? "" : "setDscp=" + setDscp + " ")
          + "towards label "
          + label;
    }

    private static void requireValid(int label, int setDscp) {
      InvalidPolicyException.requireRange("a label", label, 0, SwitchLabels.HIGHEST);
      if (setDscp != Output.KEEP_DSCP) {
        InvalidPolicyException.requireRange("setDscp", setDscp, 0, 63);
      }
    }
  }
}
