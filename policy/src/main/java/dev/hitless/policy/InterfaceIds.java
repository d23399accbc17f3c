package dev.hitless.policy;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An attachment may name its interface, by the {@code iface-id} that a hypervisor gives that. Its
 * port is then one of a few that follow from the id, so that whoever has an id is found at once.
 */
public final class InterfaceIds {
  public static final String NONE = "";

  /** Open vSwitch gives no interface such a number unless it is asked to. */
  public static final int FIRST_PORT = 32_768;

  /** On an adopted switch, the patch port that stands for an interface has this before its id. */
  public static final String OF_A_PATCH = "adopted-";

  private static final int PORTS_PER_ID = 8;
  private static final Pattern FORM = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.:-]{0,127}");

  private InterfaceIds() {}

  /** Takes a {@link Peering}'s too. */
  public static String requireAny(String id) {
    return Peering.withId(id).map(Peering::id).orElseGet(() -> require(id));
  }

  /** Refuses all but letters, digits and a few signs. */
  public static String require(String id) {
    if (!FORM.matcher(id).matches()) {
      throw new InvalidPolicyException(
          "\"%.80s\" is no interface's id. It may have 128 letters, digits and signs of _.:-"
              .formatted(id));
    } else if (id.startsWith(OF_A_PATCH)) {
      throw new InvalidPolicyException(
          "\"%s\" is the id of an adoption's patch port. Give the interface's own id"
              .formatted(id));
    }
    return id;
  }

  /** The preferred one first. Stored policies rely on these, so they must never change. */
  public static List<Integer> portsOf(String id) {
    return IntStream.range(0, PORTS_PER_ID)
        .mapToLong(attempt -> ((long) id.hashCode() << Byte.SIZE | attempt) * 0x9e3779b97f4a7c15L)
        .map(mixed -> (mixed ^ mixed >>> 29) * 0xbf58476d1ce4e5b9L >>> Integer.SIZE)
        .mapToObj(mixed -> FIRST_PORT + (int) (mixed % (Port.HIGHEST + 1 - FIRST_PORT)))
        .toList();
  }
}
