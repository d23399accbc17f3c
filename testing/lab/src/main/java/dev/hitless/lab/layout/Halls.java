package dev.hitless.lab.layout;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.LabException;
import dev.hitless.lab.workload.Workload;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The halls of a lab that has hubs.
 *
 * @param hubs how many each hall has
 * @param bySwitch empty if that is none
 */
public record Halls(int hubs, Map<String, String> bySwitch) {
  public static final Halls NONE = new Halls(0, Map.of());

  /** As the generator makes them. */
  private static final int HALL_SIZE = 2_400;

  /** The manual advises hubs for more than this. */
  private static final int MAX_SWITCHES_WITHOUT_HUBS = 4_800;

  /**
   * A switch is in the hall that the fabric names. The others are dealt out in turn, which is the
   * order in which the generator lists its halls' switches.
   */
  public static Halls of(Workload workload, OptionalInt hubs, OptionalInt halls) {
    int switches = workload.fabric().capacities().size();
    int perHall = hubs.orElse(switches > MAX_SWITCHES_WITHOUT_HUBS ? 2 : 0);
    int count = halls.orElse(Math.ceilDiv(switches, HALL_SIZE));
    if (perHall < 0 || count < 1) {
      throw new LabException("--hubs must be 0 or more, and --halls 1 or more");
    }
    if (perHall == 0) {
      return NONE;
    }
    Map<String, String> bySwitch = new HashMap<>();
    try {
      for (JsonNode each : JsonFiles.MAPPER.readTree(workload.fabricText()).path("switches")) {
        String dealt = "hall-" + (bySwitch.size() % count + 1);
        bySwitch.put(each.path("id").asText(), each.path("hall").asText(dealt));
      }
    } catch (IOException e) {
      throw new LabException("can't read the fabric of " + workload.dir(), e);
    }
    return new Halls(perHall, bySwitch);
  }

  String of(String switchId) {
    return bySwitch.getOrDefault(switchId, "");
  }

  int hubCount() {
    return hubs * Set.copyOf(bySwitch.values()).size();
  }
}
