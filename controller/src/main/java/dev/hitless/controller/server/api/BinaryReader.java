package dev.hitless.controller.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.hitless.policy.Parallel;
import dev.hitless.policy.Slice;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.PackedItems;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * Reads a request in protobuf's binary form. Protobuf would pass over a field that it doesn't know,
 * but a rule without one of its match fields lets more through, so such a request is refused.
 */
public final class BinaryReader {
  private static final int PIECE_BYTES = 16 << 10;
  private static final int MAX_SPLIT_BYTES = 1 << 20;
  private static final int PUT_TAG =
      CommitRequest.PUT_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DELETE_TAG =
      CommitRequest.DELETE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private interface Reading<R> {
    R of(ByteString piece) throws IOException;
  }

  private BinaryReader() {}

  public static Message read(ByteString bytes, Message prototype, LongConsumer charge) {
    Descriptor type = prototype.getDescriptorForType();
    try {
      // A body arrives in pieces, and those would be read as a stream, at half the speed.
      byte[] whole = bytes.toByteArray();
      List<ByteString> pieces =
          prototype instanceof CommitRequest
                  && whole.length > 2 * PIECE_BYTES
                  && whole.length < MAX_SPLIT_BYTES
              ? split(whole)
              : List.of(UnsafeByteOperations.unsafeWrap(whole));
      int items = 0;
      for (int count : each(pieces, piece -> inspect(type, piece.newCodedInput(), 0))) {
        items += count;
      }
      RequestLimits.requireListItems(items);
      charge.accept((long) items * RequestLimits.BYTES_PER_ITEM);
      List<Message> parts = each(pieces, prototype.getParserForType()::parseFrom);
      if (parts.size() == 1) {
        return parts.getFirst();
      }
      Message.Builder joined = prototype.newBuilderForType();
      parts.forEach(joined::mergeFrom);
      return joined.build();
    } catch (IOException e) {
      throw ProblemException.invalid(
          "the request is no %s: %s".formatted(type.getName(), e.getMessage()));
    }
  }

  /** Cuts a commit into commits whose merger it is, so that several threads can read it. */
  private static List<ByteString> split(byte[] commit) throws IOException {
    var pieces = new ArrayList<ByteString>();
    CodedInputStream in = CodedInputStream.newInstance(commit);
    // These stay together, since a merger would pass over a later value that is the default.
    var otherFields = new ByteArrayOutputStream();
    for (int start = 0, tag = in.readTag();
        tag != 0;
        start = in.getTotalBytesRead(), tag = in.readTag()) {
      if (tag != PUT_TAG && tag != DELETE_TAG) {
        in.skipField(tag);
        otherFields.write(commit, start, in.getTotalBytesRead() - start);
        continue;
      } else if (pieces.size() > MAX_SPLIT_BYTES / PIECE_BYTES) {
        return List.of(UnsafeByteOperations.unsafeWrap(commit));
      }
      int outer = in.pushLimit(in.readRawVarint32());
      int taken = in.getTotalBytesRead();
      while (!in.isAtEnd()) {
        in.skipField(in.readTag());
        int end = in.getTotalBytesRead();
        if (end - taken >= PIECE_BYTES || in.isAtEnd()) {
          pieces.add(field(tag, UnsafeByteOperations.unsafeWrap(commit, taken, end - taken)));
          taken = end;
        }
      }
      in.popLimit(outer);
    }
    pieces.add(UnsafeByteOperations.unsafeWrap(otherFields.toByteArray()));
    return pieces;
  }

  private static ByteString field(int tag, ByteString content) throws IOException {
    int number = WireFormat.getTagFieldNumber(tag);
    byte[] bytes = new byte[CodedOutputStream.computeBytesSize(number, content)];
    CodedOutputStream.newInstance(bytes).writeBytes(number, content);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static <R> List<R> each(List<ByteString> pieces, Reading<R> reading) throws IOException {
    try {
      return Parallel.map(
          pieces,
          1,
          piece -> {
            try {
              return reading.of(piece);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  /** As {@link ApiTransport#skimTimeout}. */
  static Duration skimTimeout(ByteString commit) {
    try {
      CodedInputStream in = commit.newCodedInput();
      int timeoutMs = 0;
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == CommitRequest.TIMEOUT_MS_FIELD_NUMBER) {
          timeoutMs = in.readUInt32();
        } else {
          in.skipField(tag);
        }
      }
      return CallExecutor.timeoutOf(timeoutMs);
    } catch (IOException _) {
      return Duration.ZERO;
    }
  }

  /** Returns how many items its lists have, without building any. */
  private static int inspect(Descriptor type, CodedInputStream in, int depth) throws IOException {
    if (depth > 3 * RequestLimits.MAX_DEPTH) {
      throw ProblemException.invalid("the request is nested too deeply");
    }
    int items = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptor field = type.findFieldByNumber(number);
      if (field != null
          && field.isPackable()
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        // A list of numbers in one piece. Each takes at least a byte.
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        items += length;
        continue;
      }
      if (field == null || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
        throw ProblemException.invalid(
            "field %d of %s is not known to this release".formatted(number, type.getName()));
      }
      items += field.isRepeated() ? 1 : 0;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        items += inspect(field.getMessageType(), in, depth + 1);
        in.popLimit(outer);
      } else if (type == PackedItems.getDescriptor()
          && field.getType() == FieldDescriptor.Type.BYTES) {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        items += length / Slice.ENTRY_BYTES;
      } else {
        in.skipField(tag);
      }
    }
    return items;
  }
}
