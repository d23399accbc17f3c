package dev.hitless.checker.model;

/**
 * What a rule does. An absent field is {@link #NONE}, and with no output or next stage it drops.
 */
public record Action(int output, int vlan, int setDscp, Stage next) {
  public static final int NONE = -1;
  public static final Action DROP = new Action(NONE, NONE, NONE);

  public Action {
    next = next.equals(Stage.UNNAMED) ? Stage.UNNAMED : next;
  }

  public Action(int output, int vlan, int setDscp) {
    this(output, vlan, setDscp, Stage.UNNAMED);
  }

  public static Action forward(int port) {
    return new Action(port, NONE, NONE);
  }

  public static Action deliver(Attachment attachment) {
    return new Action(attachment.port(), attachment.vlan(), NONE);
  }

  public Action settingDscp(int dscp) {
    return new Action(output, vlan, dscp);
  }

  public boolean drops() {
    return output == NONE && !goesOn();
  }

  public boolean goesOn() {
    return !next.equals(Stage.UNNAMED);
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
        + "output "
        + output
        + (delivers() ? " vlan " + vlan : "");
  }
}
