package dev.hitless.controller.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Struct;
import com.google.protobuf.Timestamp;
import com.linecorp.armeria.common.HttpMethod;
import dev.hitless.controller.server.access.Permission;
import dev.hitless.network.source.Section;
import dev.hitless.protocol.RequestIdHeader;
import dev.hitless.wire.api.Problem;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/** Describes the HTTP/JSON API from the endpoints that are served, so the two can't differ. */
final class OpenApi {
  private final ObjectNode root = JsonNodeFactory.instance.objectNode().put("openapi", "3.1.0");
  private final ProtoComments comments = new ProtoComments();
  private final ObjectNode schemas;

  private OpenApi() {
    root.putObject("info").put("title", "hitless").put("version", "1");
    root.putArray("servers").addObject().put("url", "/");
    root.putArray("security").addObject().putArray("token");
    root.putObject("paths");
    ObjectNode components = root.putObject("components");
    components
        .putObject("securitySchemes")
        .putObject("token")
        .put("type", "http")
        .put("scheme", "bearer");
    schemas = components.putObject("schemas");
  }

  static byte[] describe(List<ApiMethod<?, ?>> endpoints) {
    var openApi = new OpenApi();
    endpoints.forEach(openApi::add);
    endpoints.stream()
        .filter(ApiMethod::isCommit)
        .forEach(commit -> ItemTransport.ALL.forEach(each -> openApi.add(commit, each)));
    return openApi.root.toPrettyString().getBytes(StandardCharsets.UTF_8);
  }

  private void add(ApiMethod<?, ?> endpoint) {
    ObjectNode operation =
        root.withObjectProperty("paths")
            .withObjectProperty(endpoint.httpPath())
            .putObject(endpoint.httpMethod().name().toLowerCase(Locale.ROOT))
            .put("operationId", endpoint.name())
            .put("summary", comments.on(endpoint.descriptor()).orElse(""))
            .put("description", endpoint.permission().description());
    if (endpoint.permission() == Permission.NONE) {
      operation.putArray("security");
    }
    Descriptor request = endpoint.descriptor().getInputType();
    ArrayNode parameters = operation.putArray("parameters");
    for (FieldDescriptor field : request.getFields()) {
      boolean inPath = endpoint.httpPath().contains("{" + field.getName() + "}");
      if (inPath || !endpoint.takesBody()) {
        ObjectNode parameter =
            parameters
                .addObject()
                .put("name", inPath ? field.getName() : field.getJsonName())
                .put("in", inPath ? "path" : "query")
                .put("required", inPath);
        describe(field, parameter.putObject("schema"));
      }
    }
    if (endpoint.takesBody()) {
      content(operation.putObject("requestBody"), request);
    }
    addResponses(operation, endpoint);
  }

  private void add(ApiMethod<?, ?> commit, ItemTransport form) {
    boolean sets = form.method() == HttpMethod.PUT;
    String item = form.section().singular();
    ObjectNode operation =
        root.withObjectProperty("paths")
            .withObjectProperty(form.path())
            .putObject(form.method().name().toLowerCase(Locale.ROOT))
            .put(
                "operationId",
                (sets ? "Set" : "Remove")
                    + Character.toUpperCase(item.charAt(0))
                    + item.substring(1))
            .put(
                "summary",
                "A commit that %s one %s of the tenant's network file."
                    .formatted(sets ? "sets" : "removes", item))
            .put("description", commit.permission().description());
    ArrayNode parameters = operation.putArray("parameters");
    for (String name : List.of("tenant", "name")) {
      parameters
          .addObject()
          .put("name", name)
          .put("in", "path")
          .put("required", true)
          .putObject("schema")
          .put("type", "string");
    }
    parameters
        .addObject()
        .put("name", RequestIdHeader.NAME)
        .put("in", "header")
        .put("required", false)
        .putObject("schema")
        .put("type", "string");
    for (String name : List.of("wait", "timeout_ms", "base_version", "validate_only", "comment")) {
      FieldDescriptor field = commit.descriptor().getInputType().findFieldByName(name);
      describe(
          field,
          parameters
              .addObject()
              .put("name", field.getJsonName())
              .put("in", "query")
              .put("required", false)
              .putObject("schema"));
    }
    if (sets) {
      ObjectNode body =
          operation
              .putObject("requestBody")
              .putObject("content")
              .putObject("application/json")
              .putObject("schema")
              .put("description", "As the file has it.");
      if (form.section() == Section.GROUPS) {
        body.put("type", "array").putObject("items").put("type", "string");
      } else {
        body.put("type", "object");
      }
    }
    addResponses(operation, commit);
  }

  private void addResponses(ObjectNode operation, ApiMethod<?, ?> endpoint) {
    ObjectNode responses = operation.putObject("responses");
    content(
        responses.putObject("200").put("description", "Done."),
        endpoint.descriptor().getOutputType());
    content(
        responses.putObject("4XX").put("description", "Refused, or not allowed, or not found."),
        Problem.getDescriptor());
    content(
        responses.putObject("503").put("description", "The outcome is unknown. Ask again."),
        Problem.getDescriptor());
  }

  private void content(ObjectNode owner, Descriptor type) {
    refer(type, owner.putObject("content").putObject("application/json").putObject("schema"));
  }

  private void refer(Descriptor type, ObjectNode schema) {
    if (type.equals(Timestamp.getDescriptor())) {
      schema.put("type", "string").put("format", "date-time");
      return;
    } else if (type.equals(Struct.getDescriptor())) {
      schema.put("type", "object");
      return;
    }
    schema.put("$ref", "#/components/schemas/" + type.getName());
    if (!schemas.has(type.getName())) {
      ObjectNode own = schemas.putObject(type.getName()).put("type", "object");
      comments.on(type).ifPresent(comment -> own.put("description", comment));
      ObjectNode properties = own.putObject("properties");
      type.getFields().forEach(field -> describe(field, properties.putObject(field.getJsonName())));
    }
  }

  private void describe(FieldDescriptor field, ObjectNode into) {
    comments.on(field).ifPresent(comment -> into.put("description", comment));
    if (field.isMapField()) {
      FieldDescriptor value = field.getMessageType().getFields().getLast();
      describe(value, into.put("type", "object").putObject("additionalProperties"));
      return;
    }
    ObjectNode schema = field.isRepeated() ? into.put("type", "array").putObject("items") : into;
    switch (field.getType()) {
      case MESSAGE -> refer(field.getMessageType(), schema);
      case STRING -> schema.put("type", "string");
      case BYTES -> schema.put("type", "string").put("format", "byte");
      case BOOL -> schema.put("type", "boolean");
      case DOUBLE -> schema.put("type", "number");
      case UINT32 -> schema.put("type", "integer").put("format", "int64").put("minimum", 0);
      case ENUM -> {
        ArrayNode names = schema.put("type", "string").putArray("enum");
        field.getEnumType().getValues().forEach(value -> names.add(value.getName()));
      }
      default -> throw new IllegalArgumentException("the API has no " + field.getType());
    }
  }
}
