package dev.hitless.lab.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;

/** A packet to send again and again, and where it enters. */
public record ProbeLine(String tenant, Attachment entry, Packet packet) {
  static ProbeLine parse(JsonNode line) {
    Prefix source = Prefix.parse(line.required("ipSrc").asText());
    boolean icmp = line.path("ipProto").asInt() == (source.isIpv6() ? 58 : 1);
    return new ProbeLine(
        line.required("tenant").asText().intern(),
        new Attachment(
            line.required("switch").asText().intern(),
            line.required("port").asInt(),
            line.path("untagged").asBoolean()
                ? Attachment.UNTAGGED
                : line.required("vlan").asInt()),
        new Packet(
                0,
                0,
                line.path("ipProto").asInt(),
                line.path(icmp ? "icmpType" : "srcPort").asInt(),
                line.path(icmp ? "icmpCode" : "dstPort").asInt(),
                line.path("laterFragment").asBoolean(),
                line.path("opensConnection").asBoolean())
            .between(source, Prefix.parse(line.required("ipDst").asText())));
  }
}
