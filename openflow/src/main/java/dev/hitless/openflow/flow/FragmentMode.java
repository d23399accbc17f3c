package dev.hitless.openflow.flow;

/** How a switch treats IP fragments, in the order of their numbers on the wire. */
public enum FragmentMode {
  /** What a switch starts with: every fragment, the first too, has ports of zero. */
  NORMAL,
  DROP,
  /** Neither Open vSwitch nor the built-in switch can do this. */
  REASSEMBLE,
  /** Open vSwitch's extension: a first fragment has its ports, and a later one has zeros. */
  NX_MATCH
}
