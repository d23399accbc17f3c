package dev.hitless.agent.server.device;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Transactions on Open vSwitch's database, as RFC 7047 has them. Each blocks until it is done. */
record Ovsdb(Path socket) {
  /** The name of the database, and of its table with one row for the whole switch. */
  static final String ROOT = "Open_vSwitch";

  private static final int APPLY_TIMEOUT_MS = 10_000;

  /** Its values are given as text, and a reference as the other row's {@link #id}. */
  record Row(JsonObject columns) {
    String id() {
      return text("_uuid");
    }

    /** Empty if the column has no value. */
    String text(String column) {
      return optional(column).orElse("");
    }

    Optional<String> optional(String column) {
      return set(column).stream().findFirst();
    }

    /** The database writes a set as {@code ["set", [...]]}, or as its only member. */
    List<String> set(String column) {
      JsonElement value = columns.get(column);
      return value instanceof JsonArray tagged && tagged.get(0).getAsString().equals("set")
          ? tagged.get(1).getAsJsonArray().asList().stream().map(Row::atom).toList()
          : List.of(atom(value));
    }

    /** The database writes a map as {@code ["map", [[key, value], ...]]}. */
    Map<String, String> map(String column) {
      var map = new LinkedHashMap<String, String>();
      for (JsonElement pair : columns.getAsJsonArray(column).get(1).getAsJsonArray()) {
        map.put(atom(pair.getAsJsonArray().get(0)), atom(pair.getAsJsonArray().get(1)));
      }
      return map;
    }

    private static String atom(JsonElement value) {
      return (value instanceof JsonArray uuid ? uuid.get(1) : value).getAsString();
    }
  }

  /** For each operation, the rows that it selected. They are all of one moment. */
  List<List<Row>> transact(List<Map<String, ?>> operations) throws IOException {
    var parameters = new ArrayList<Object>(operations);
    parameters.addFirst(ROOT);
    try (var connection = new JsonRpc(socket)) {
      var selected = new ArrayList<List<Row>>();
      for (JsonElement each : connection.call("transact", parameters.toArray()).getAsJsonArray()) {
        if (!(each instanceof JsonObject result) || result.has("error")) {
          throw new IOException("Open vSwitch's database answered " + each);
        }
        JsonArray rows = result.has("rows") ? result.getAsJsonArray("rows") : new JsonArray();
        selected.add(rows.asList().stream().map(row -> new Row(row.getAsJsonObject())).toList());
      }
      return selected;
    }
  }

  /**
   * Returns once {@code ovs-vswitchd} has put the changes into effect, as {@code ovs-vsctl} does.
   */
  void apply(List<Map<String, ?>> changes) throws IOException {
    var operations = new ArrayList<>(changes);
    operations.add(mutate(ROOT, List.of(), List.of(List.of("next_cfg", "+=", 1))));
    operations.add(select(ROOT, "next_cfg"));
    long awaited = Long.parseLong(transact(operations).getLast().getFirst().text("next_cfg"));
    transact(
        List.of(
            Map.of(
                "op",
                "wait",
                "table",
                ROOT,
                "where",
                List.of(List.of("cur_cfg", "<", awaited)),
                "columns",
                List.of("cur_cfg"),
                "until",
                "==",
                "rows",
                List.of(),
                "timeout",
                APPLY_TIMEOUT_MS)));
  }

  static Map<String, ?> select(String table, String... columns) {
    return Map.of("op", "select", "table", table, "where", List.of(), "columns", columns);
  }

  static Map<String, ?> update(String table, List<?> where, Map<String, ?> row) {
    return Map.of("op", "update", "table", table, "where", where, "row", row);
  }

  static Map<String, ?> mutate(String table, List<?> where, List<List<?>> mutations) {
    return Map.of("op", "mutate", "table", table, "where", where, "mutations", mutations);
  }

  /** A transaction may insert one row in each table. */
  static Map<String, ?> insertRow(String table, Map<String, ?> row) {
    return Map.of("op", "insert", "table", table, "row", row, "uuid-name", table);
  }

  /** A reference to the row that the same transaction inserts there. */
  static List<?> newRowOf(String table) {
    return List.of("named-uuid", table);
  }

  static List<?> named(String name) {
    return List.of(List.of("name", "==", name));
  }

  /** A mutation of a map, which leaves a key that is there as it is. */
  static List<?> insert(String column, String key, String value) {
    return List.of(column, "insert", pair(key, value));
  }

  /** A mutation that takes a member out of a set, or a key or a {@link #pair} out of a map. */
  static List<?> delete(String column, Object member) {
    return List.of(column, "delete", member);
  }

  static List<?> pair(String key, String value) {
    return List.of("map", List.of(List.of(key, value)));
  }
}
