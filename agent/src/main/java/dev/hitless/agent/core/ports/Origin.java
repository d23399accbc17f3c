package dev.hitless.agent.core.ports;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What tells an interface or a bond from a later one with the same name. A binding holds it after
 * the name, as {@code vnet0/BRIDGE.ROW.HARDWARE}, which {@code .BOOT.INDEX} may follow.
 *
 * @param bridge the id of its bridge's row in the switch's database
 * @param row the id of its own row
 * @param hardware what stays the same when its row is made anew; empty for a virtual interface
 */
public record Origin(String bridge, String row, String hardware, Device device) {
  /** No interface has it in its name. */
  private static final String AFTER_NAME = "/";

  private static final Pattern TEXT =
      Pattern.compile("([^.]*)\\.([^.]*)\\.([^.]*)(?:\\.([^.]+)\\.([0-9]{1,9}))?");

  /**
   * The kernel's device behind a row, which may be replaced while the row is kept.
   *
   * @param boot names the machine's present boot, within which the kernel counts its devices up
   */
  public record Device(String boot, int index) {
    public static final Device UNKNOWN = new Device("", 0);

    private boolean replaces(Device earlier) {
      return boot.equals(earlier.boot) && index != earlier.index;
    }
  }

  public Origin(String bridge, String row, String hardware) {
    this(bridge, row, hardware, Device.UNKNOWN);
  }

  static Optional<Origin> in(String binding) {
    Matcher parts = TEXT.matcher(binding.substring(binding.indexOf(AFTER_NAME) + 1));
    if (!binding.contains(AFTER_NAME)
        || binding.startsWith(BridgeInterface.BY_ID)
        || !parts.matches()) {
      return Optional.empty();
    }
    Device device =
        parts.group(4) == null
            ? Device.UNKNOWN
            : new Device(parts.group(4), Integer.parseInt(parts.group(5)));
    return Optional.of(new Origin(parts.group(1), parts.group(2), parts.group(3), device));
  }

  /** That binding, as an operator would write it. */
  public static String nameIn(String binding) {
    return in(binding).isPresent() ? binding.substring(0, binding.indexOf(AFTER_NAME)) : binding;
  }

  Origin with(Device other) {
    return new Origin(bridge, row, hardware, other);
  }

  String after(String name) {
    return name
        + AFTER_NAME
        + String.join(".", bridge, row, hardware)
        + (device.equals(Device.UNKNOWN) ? "" : "." + device.boot + "." + device.index);
  }

  /** Whether that binding means what has this origin and that name. */
  boolean fits(String name, String binding) {
    return nameIn(binding).equals(name) && in(binding).map(this::continues).orElse(true);
  }

  /** Whether that binding means something of that name on a bridge that has since been remade. */
  boolean isRemadeFrom(String name, String binding) {
    return nameIn(binding).equals(name)
        && in(binding).filter(old -> !old.bridge.equals(bridge)).isPresent();
  }

  private boolean continues(Origin earlier) {
    return (row.equals(earlier.row) && !device.replaces(earlier.device))
        || (!hardware.isEmpty() && hardware.equals(earlier.hardware));
  }
}
