package dev.hitless.network.adopt;

import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Port;

/** What becomes of a packet. */
sealed interface Fate {
  Fate DROPPED = new Dropped();

  record Dropped() implements Fate {
    @Override
    public String toString() {
      return "dropped";
    }
  }

  record Delivered(Port port, int vlan, int setDscp) implements Fate {
    @Override
    public String toString() {
      return "delivered at %s %s%s"
          .formatted(
              port,
              Attachment.describeVlan("vlan ", vlan),
              setDscp == Action.Output.KEEP_DSCP ? "" : " with DSCP " + setDscp);
    }
  }

  /** The reason is a sentence about the deciding flow, or about the dump if there is none. */
  record Unknown(String reason) implements Fate {
    boolean needsController() {
      return reason.contains("the old controller");
    }
  }
}
