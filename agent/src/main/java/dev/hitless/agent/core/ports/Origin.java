package dev.hitless.agent.core.ports;

import java.util.Optional;

/**
 * What tells an interface or a bond from a later one with the same name. A binding holds it after
 * the name, as {@code vnet0/BRIDGE.ROW.HARDWARE}.
 *
 * @param bridge the id of its bridge's row in the switch's database
 * @param row the id of its own row
 * @param hardware what stays the same when its row is made anew; empty for a virtual interface
 */
public record Origin(String bridge, String row, String hardware) {
  /** No interface has it in its name. */
  private static final String AFTER_NAME = "/";

  static Optional<Origin> in(String binding) {
    String[] parts = binding.substring(binding.indexOf(AFTER_NAME) + 1).split("\\.", -1);
    return binding.contains(AFTER_NAME)
            && !binding.startsWith(BridgeInterface.BY_ID)
            && parts.length == 3
        ? Optional.of(new Origin(parts[0], parts[1], parts[2]))
        : Optional.empty();
  }

  /** That binding, as an operator would write it. */
  public static String nameIn(String binding) {
    return in(binding).isPresent() ? binding.substring(0, binding.indexOf(AFTER_NAME)) : binding;
  }

  String after(String name) {
    return name + AFTER_NAME + String.join(".", bridge, row, hardware);
  }

  /** Whether that binding means what has this origin and that name. */
  boolean fits(String name, String binding) {
    return nameIn(binding).equals(name) && in(binding).map(this::continues).orElse(true);
  }

  private boolean continues(Origin earlier) {
    return row.equals(earlier.row) || (!hardware.isEmpty() && hardware.equals(earlier.hardware));
  }
}
