package dev.hitless.lab.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.lab.JsonFiles;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A commit to submit. It is parsed before the clock starts, and kept in a tenth of the memory.
 *
 * @param label its class, under which its latency is reported; empty if it has none
 * @param switches how many its change names
 * @param large whether its request takes milliseconds to build. It is then kept compressed, as an
 *     hour of such requests would fill a gigabyte
 * @param unparsed its JSON, if no request can be made of that. It is sent as it is
 */
public record CommitLine(
    double atMs,
    String tenant,
    String label,
    Expectation expectation,
    int switches,
    boolean large,
    ByteString packed,
    @Nullable String unparsed) {

  /** Begins the class of a request that is costly on purpose. Another client sends those. */
  public static final String COSTLY = "costly";

  /** Begins the class of a commit that may have to wait for a troubled switch. */
  public static final String AFFECTED = "affected";

  private static final int LARGE_BYTES = 8 << 10;

  static CommitLine parse(String text) throws IOException {
    if (!(JsonFiles.MAPPER.readTree(text) instanceof ObjectNode line)) {
      throw new IllegalArgumentException("it isn't a JSON object");
    }
    double atMs = line.required("atMs").asDouble();
    String tenant = line.path("tenant").asText().intern();
    String label = line.path("class").asText().intern();
    Expectation expectation = expectation(line.path("expect").asText("commit"));
    int switches =
        (int) line.findValues("switch").stream().map(JsonNode::asText).distinct().count();
    line.retain(
        "tenant",
        "put",
        "delete",
        "replace",
        "baseVersion",
        "timeoutMs",
        "rollbackTo",
        "network",
        "edit");
    if (line.has("rollbackTo") || line.has("network") || line.has("edit")) {
      // The change says what that must come to, and is for the checker alone.
      line.remove(List.of("put", "delete", "replace"));
    }
    try {
      var request = CommitRequest.newBuilder();
      JsonFormat.Parser strict = JsonFormat.parser();
      (expectation == Expectation.REFUSE ? strict : strict.ignoringUnknownFields())
          .merge(line.toString(), request);
      ByteString bytes = request.build().toByteString();
      boolean large = bytes.size() > LARGE_BYTES;
      return new CommitLine(
          atMs, tenant, label, expectation, switches, large, large ? compress(bytes) : bytes, null);
    } catch (InvalidProtocolBufferException noRequest) {
      return new CommitLine(
          atMs, tenant, label, expectation, switches, false, ByteString.EMPTY, line.toString());
    }
  }

  public CommitRequest request(String requestId) {
    try (InputStream bytes =
        large ? new InflaterInputStream(packed.newInput()) : packed.newInput()) {
      return CommitRequest.newBuilder()
          .mergeFrom(bytes.readAllBytes())
          .setRequestId(requestId)
          .build();
    } catch (IOException e) {
      throw new IllegalStateException("it was packed here", e);
    }
  }

  private static ByteString compress(ByteString bytes) throws IOException {
    ByteString.Output compressed = ByteString.newOutput();
    try (var out = new DeflaterOutputStream(compressed)) {
      bytes.writeTo(out);
    }
    return compressed.toByteString();
  }

  private static Expectation expectation(String word) {
    return switch (word) {
      case "commit" -> Expectation.COMMIT;
      case "refuse" -> Expectation.REFUSE;
      case "either" -> Expectation.EITHER;
      default ->
          throw new IllegalArgumentException("expect is commit, refuse or either, not " + word);
    };
  }
}
