package dev.hitless.controller.core.queue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;

/** An experiment's settings, chosen by the number of the latest request. */
public final class Knobs {
  public static volatile int[] now = {0, 1, 32, 4, 25, 0};
  private static final TreeMap<Integer, int[]> TABLE = new TreeMap<>();

  static {
    try {
      for (String line : Files.readAllLines(Path.of("/tmp/knobs"))) {
        int[] row = Arrays.stream(line.split(" ")).mapToInt(Integer::parseInt).toArray();
        TABLE.put(row[0], row);
      }
    } catch (java.io.IOException e) {
      TABLE.clear();
    }
  }

  private Knobs() {}

  public static void see(String id) {
    if (id.length() > 2 && id.length() < 9 && id.startsWith("r-") && Character.isDigit(id.charAt(2))) {
      var row = TABLE.floorEntry(Integer.parseInt(id.substring(2)));
      if (row != null && row.getKey() > now[0]) {
        now = row.getValue();
      }
    }
  }
}
