package dev.hitless.lab.dataplane;

import dev.hitless.lab.LabException;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Site;
import dev.hitless.openflow.plane.PlaneListener;

/** The kinds of switch that a lab can run. All that differs between them starts here. */
public enum Dataplane {
  BUILTIN("builtin");

  private final String label;

  Dataplane(String label) {
    this.label = label;
  }

  public static Dataplane named(String label) {
    for (Dataplane kind : values()) {
      if (kind.label.equals(label)) {
        return kind;
      }
    }
    throw new LabException("there is no dataplane " + label);
  }

  public Switches switches(Site site) {
    return new BuiltinSwitches(site);
  }

  public Tap tap(LabFile lab, PlaneListener listener) {
    return new BuiltinTap(lab, listener);
  }

  /** Probes per second that a fabric of this many switches carries with ease. */
  public int probeRate(int switches) {
    return Math.clamp(100L * switches, 1_000, 21_000);
  }

  @Override
  public String toString() {
    return label;
  }
}
