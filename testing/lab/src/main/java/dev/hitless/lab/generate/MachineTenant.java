package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A tenant with a network file, whose machines come and go by edits. What an edit changes must not
 * depend on the others, since they may be made in any order. So each of its leaves has a machine of
 * each group for good, all machines on a leaf share a port, and no two addresses are neighbours.
 *
 * @param lasting the places of the machines that stay: on each leaf one of each group
 */
record MachineTenant(String name, List<Attachment> lasting) {
  /** Above the ports of the tenants in JSON. */
  static final int PORT = Clos.EDGE_PORTS + 1;

  static final List<String> GROUPS = List.of("web", "db");

  private static final int TCP = 6;
  private static final String MAC = "52:54:00:00:00:01";
  private static final String HEAD =
      """
      tenant: %s
      subnets:
        main: {prefix: 10.0.0.0/8, dhcp: true}
      rules:
        - allow: {from: any, to: web, protocol: tcp, ports: 443}
        - allow: {from: web, to: db, protocol: tcp, ports: 5432}
      endpoints:
      """;

  /** One that joins. Those that stay have the first numbers. */
  record Machine(int number, Attachment place) {
    String name() {
      return "vm-" + number;
    }

    int address() {
      return 10 << 24 | number << 2 | 1;
    }

    Map<String, Object> keys() {
      return new TreeMap<>(
          Map.of(
              "switch", place.switchId(),
              "port", place.port(),
              "vlan", place.vlan(),
              "mac", MAC,
              "address", Prefix.dotted(address()),
              "groups", List.of(GROUPS.get(number % GROUPS.size()))));
    }

    String line() {
      return "  %s: %s\n".formatted(name(), LineWriter.MAPPER.valueToTree(keys()));
    }
  }

  String file() {
    var file = new StringBuilder(HEAD.formatted(name));
    for (int number = 0; number < lasting.size(); number++) {
      file.append(new Machine(number, lasting.get(number)).line());
    }
    return file.toString();
  }

  /** The exact change that the machine's arrival makes. */
  Change arrivalOf(Machine machine, FileCompiler compiler) {
    return Policy.NONE
        .after(compiler.compile(file()), new Version(1))
        .differenceMadeBy(compiler.compile(file() + machine.line()));
  }

  /** The edit, and beside it the change that it must come to. */
  ObjectNode lineOf(Machine machine, boolean leaves, FileCompiler compiler) {
    var edits = new TreeMap<>(arrivalOf(machine, compiler).edits());
    edits.replaceAll((_, edit) -> leaves ? edit.inverse() : edit);
    Map<String, ?> edit = Collections.singletonMap(machine.name(), leaves ? null : machine.keys());
    return FileCompiler.lineOf(name, new Change(edits, false))
        .set("edit", LineWriter.MAPPER.valueToTree(Map.of("endpoints", edit)));
  }

  /** From the machine to the tenant's first, and the other way. */
  List<Route.Probe> probesOf(Machine machine) {
    var first = new Machine(0, lasting.getFirst());
    int port = machine.number() % GROUPS.size() == 0 ? 443 : 5432;
    return List.of(
        new Route.Probe(
            machine.place(), new Packet(machine.address(), first.address(), TCP, 50_000, 443)),
        new Route.Probe(
            first.place(), new Packet(first.address(), machine.address(), TCP, 50_001, port)));
  }
}
