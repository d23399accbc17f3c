package dev.hitless.network.source;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.List;

/** Reads the endpoints of a network file. */
final class EndpointReader {
  private EndpointReader() {}

  static List<Endpoint> read(YamlValue file) {
    var endpoints = new ArrayList<Endpoint>();
    for (YamlValue value : file.require("endpoints", "{}").entries().values()) {
      Endpoint endpoint = endpoint(value);
      endpoints.forEach(earlier -> requireDistinct(earlier, endpoint));
      endpoints.add(endpoint);
    }
    return List.copyOf(endpoints);
  }

  private static Endpoint endpoint(YamlValue value) {
    if (value.name().equals(ClauseReader.EVERY_ENDPOINT)
        || !value.name().matches("[A-Za-z0-9][A-Za-z0-9_.-]*")) {
      throw value
          .line()
          .error("an endpoint can't be called \"%s\". Use a name like web-1", value.name());
    }
    value.withKeys("switch", "port", "vlan", "address", "mac");
    return new Endpoint(
        value.name(),
        value.require("switch", "leaf-1").as(SwitchId::new),
        new Attachment(
            value.require("port", "3").number(1, Port.HIGHEST),
            value.require("vlan", "120").number(1, Attachment.HIGHEST_VLAN),
            value.find("mac").map(EndpointReader::mac).orElse(Attachment.NO_MAC)),
        value.require("address", "10.0.1.0/24").as(Prefix::parse),
        value.line());
  }

  private static long mac(YamlValue value) {
    return Attachment.parseMac(value.text())
        .orElseThrow(
            () -> value.line().error("mac is %s. Write it like 02:00:00:00:01:0a", value.text()));
  }

  private static void requireDistinct(Endpoint earlier, Endpoint later) {
    String clash = null;
    boolean samePort =
        earlier.switchId().equals(later.switchId())
            && earlier.attachment().port() == later.attachment().port();
    if (earlier.address().equals(later.address())) {
      clash = "has the address of %s (line %d). Give it its own";
    } else if (samePort && earlier.address().overlaps(later.address())) {
      clash = "shares its port and some addresses with %s (line %d). Move or renumber one";
    } else if (samePort
        && earlier.attachment().vlan() == later.attachment().vlan()
        && earlier.attachment().mac() != later.attachment().mac()) {
      clash = "shares its port and VLAN with %s (line %d). Give both the same mac, or neither";
    }
    if (clash != null) {
      throw later
          .line()
          .error("%s " + clash, later.name(), earlier.name(), earlier.line().number());
    }
  }
}
