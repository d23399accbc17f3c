package dev.hitless.checker.model;

/**
 * What a rule does. An absent field is {@link #NONE}, and with no output or next stage it drops.
 */
public record Action(int output, int vlan, int setDscp, Stage next, String towards) {
  public static final int NONE = -1;
  public static final Action DROP = new Action(NONE, NONE, NONE);

  public Action {
    next = next.equals(Stage.UNNAMED) ? Stage.UNNAMED : next;
  }

  public Action(int output, int vlan, int setDscp) {
    this(output, vlan, setDscp, Stage.UNNAMED);
  }

  public Action(int output, int vlan, int setDscp, Stage next) {
    this(output, vlan, setDscp, next, "");
  }

  public static Action carryTo(String switchId) {
    return new Action(NONE, NONE, NONE, Stage.UNNAMED, switchId);
  }

  /** Whether the fabric takes the packet to the switch {@link #towards}, which is else empty. */
  public boolean carries() {
    return !towards.isEmpty();
  }

  public static Action forward(int port) {
    return new Action(port, NONE, NONE);
  }

  public static Action deliver(Attachment attachment) {
    return new Action(attachment.port(), attachment.vlan(), NONE);
  }

  public Action settingDscp(int dscp) {
    return new Action(output, vlan, dscp, next, towards);
  }

  public boolean drops() {
    return output == NONE && !goesOn() && !carries();
  }

  public boolean goesOn() {
    return !next.equals(Stage.UNNAMED) && output == NONE;
  }

  /** The same delivery, which also has the switch look a copy up. */
  public Action copying() {
    return new Action(output, vlan, setDscp, Stage.OF_COPIES);
  }

  boolean copies() {
    return next.equals(Stage.OF_COPIES) && output != NONE;
  }

  public boolean delivers() {
    return vlan != NONE;
  }

  @Override
  public String toString() {
    if (drops()) {
      return "drop";
    } else if (goesOn()) {
      return "on to " + next;
    }
    return (setDscp == NONE ? "" : "setDscp " + setDscp + " ")
        + (carries() ? "towards " + towards : "output " + output)
        + (delivers() ? " vlan " + vlan : "")
        + (copies() ? " and copy" : "");
  }
}
