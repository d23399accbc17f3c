package dev.hitless.lab.generate;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes one file of a workload, a JSON value per line, gzipped if its name says so. */
final class LineWriter implements Closeable {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private final JsonGenerator json;

  LineWriter(Path file) throws IOException {
    OutputStream out = Files.newOutputStream(file);
    if (file.toString().endsWith(".gz")) {
      out =
          new GZIPOutputStream(out, 65_536) {
            {
              def.setLevel(Deflater.BEST_SPEED);
            }
          };
    }
    json = MAPPER.createGenerator(out).setRootValueSeparator(null);
  }

  void writeValue(Object value) throws IOException {
    json.writeObject(value);
    json.writeRaw('\n');
  }

  void write(Change change) throws IOException {
    json.writeStartObject();
    fields(change);
    endLine();
  }

  void write(Commit commit) throws IOException {
    json.writeStartObject();
    json.writeNumberField("atMs", commit.atMs());
    json.writeStringField("class", commit.label());
    json.writeStringField("expect", commit.expectation().name().toLowerCase(Locale.ROOT));
    for (var option : new TreeMap<>(commit.options()).entrySet()) {
      json.writeNumberField(option.getKey(), option.getValue());
    }
    switch (commit.content()) {
      case Commit.Rules rules -> fields(rules.change().get());
      case Commit.Line line -> {
        for (var field : line.fields().get().properties()) {
          json.writeObjectField(field.getKey(), field.getValue());
        }
      }
    }
    endLine();
  }

  void write(Request request) throws IOException {
    json.writeStartObject();
    json.writeNumberField("atMs", request.atMs());
    json.writeStringField("class", request.label());
    switch (request) {
      case Request.DryRun dryRun -> {
        json.writeObjectFieldStart("validate");
        fields(dryRun.change().get());
        json.writeEndObject();
      }
      case Request.FabricEdit edit -> json.writeObjectField("editFabric", edit.body());
    }
    endLine();
  }

  void write(String tenant, Route.Probe probe) throws IOException {
    Packet packet = probe.packet();
    json.writeStartObject();
    json.writeStringField("tenant", tenant);
    fields(probe.entry());
    json.writeStringField("ipSrc", packet.source().addressText());
    json.writeStringField("ipDst", packet.target().addressText());
    json.writeNumberField("ipProto", packet.ipProto());
    json.writeNumberField("srcPort", packet.srcPort());
    json.writeNumberField("dstPort", packet.dstPort());
    endLine();
  }

  @Override
  public void close() throws IOException {
    json.close();
  }

  private void fields(Change change) throws IOException {
    json.writeStringField("tenant", change.tenant());
    if (change.replace()) {
      json.writeBooleanField("replace", true);
    }
    part("put", change.put(), true);
    part("delete", change.delete(), false);
  }

  private void part(String name, List<Entry> entries, boolean withActions) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    json.writeObjectFieldStart(name);
    json.writeArrayFieldStart("attachments");
    for (Entry entry : entries) {
      if (entry instanceof Attachment attachment) {
        json.writeStartObject();
        fields(attachment);
        if (attachment.mac() != Attachment.BROADCAST) {
          json.writeStringField("mac", attachment.macText());
        }
        json.writeEndObject();
      }
    }
    json.writeEndArray();
    json.writeArrayFieldStart("rules");
    for (Entry entry : entries) {
      if (entry instanceof Rule rule) {
        rule(rule, withActions);
      }
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private void fields(Attachment attachment) throws IOException {
    json.writeStringField("switch", attachment.switchId());
    json.writeNumberField("port", attachment.port());
    json.writeNumberField("vlan", attachment.vlan());
  }

  private void rule(Rule rule, boolean withAction) throws IOException {
    Match match = rule.match();
    json.writeStartObject();
    json.writeStringField("switch", rule.switchId());
    json.writeNumberField("priority", rule.priority());
    json.writeObjectFieldStart("match");
    ifPresent("inPort", match.inPort());
    ifPresent("ipSrc", match.ipSrc());
    ifPresent("ipDst", match.ipDst());
    ifPresent("ipProto", match.ipProto());
    ifPresent("srcPort", match.srcPort());
    ifPresent("dstPort", match.dstPort());
    ifPresent("dscp", match.dscp());
    json.writeEndObject();
    if (withAction) {
      action(rule.action());
    }
    json.writeEndObject();
  }

  private void action(Action action) throws IOException {
    json.writeObjectFieldStart("action");
    if (action.drops()) {
      json.writeBooleanField("drop", true);
    }
    ifPresent("setDscp", action.setDscp());
    if (action.carries()) {
      json.writeStringField("towards", action.towards());
    }
    ifPresent("output", action.output());
    ifPresent("vlan", action.vlan());
    json.writeEndObject();
  }

  private void ifPresent(String name, int value) throws IOException {
    if (value >= 0) {
      json.writeNumberField(name, value);
    }
  }

  private void ifPresent(String name, Prefix prefix) throws IOException {
    if (prefix.length() > 0) {
      json.writeStringField(name, prefix.toString());
    }
  }

  private void endLine() throws IOException {
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
