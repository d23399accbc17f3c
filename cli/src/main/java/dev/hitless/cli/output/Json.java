package dev.hitless.cli.output;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.protocol.JsonFields;

/** Messages as the HTTP API would give them. */
public final class Json {

  private Json() {}

  public static String pretty(MessageOrBuilder message) {
    return print(printerOf(message), message);
  }

  public static String oneLine(MessageOrBuilder message) {
    return print(printerOf(message).omittingInsignificantWhitespace(), message);
  }

  private static JsonFormat.Printer printerOf(MessageOrBuilder message) {
    var always = JsonFields.alwaysWrittenIn(message.getDescriptorForType());
    return always.isEmpty()
        ? JsonFormat.printer()
        : JsonFormat.printer().includingDefaultValueFields(always);
  }

  private static String print(JsonFormat.Printer printer, MessageOrBuilder message) {
    try {
      return Phrases.escaped(printer.print(message));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the API has no message that can't be printed", e);
    }
  }
}
