package dev.hitless.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.api.PortStatus;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * An agent's reports as they came. Parsed carelessly, they can take a hundred times their size. So
 * a relay doesn't parse them, and the controller that they are for weighs them first.
 */
public final class RawReports {
  public static final MethodDescriptor<BytesValue, Orders> CONNECT =
      AgentStreamGrpc.getConnectMethod().toBuilder(
              new Unparsed(), AgentStreamGrpc.getConnectMethod().getResponseMarshaller())
          .build();

  private static final Parser<Reports> PARSER = DiscardUnknownFieldsParser.wrap(Reports.parser());

  /** An empty one takes two bytes to send. */
  private static final int BYTES_PER_REPORT = 100;

  /** A hello is kept for as long as its stream lasts. This one could list 50,000 links. */
  private static final int MAX_REPORT_BYTES = 256 << 10;

  /** It is repeated in every refusal that it causes. */
  private static final int MAX_DETAIL_LENGTH = 1_000;

  private static final int MAX_FULL_TRACKERS = 1_024;
  private static final int MAX_PORT_BYTES = 1_024;

  private RawReports() {}

  /** They are kept for as long as the stream lasts, and repeated to operators. */
  public static List<PortStatus> edgePorts(Report report) {
    return EdgePortLists.portsIn(report.getEdgePorts())
        .filter(port -> port.getSerializedSize() <= MAX_PORT_BYTES)
        .toList();
  }

  public static List<TenantNumber> fullTrackers(Report report) {
    return report.getFullTrackers().getTenantsList().stream()
        .filter(number -> number > 0)
        .limit(MAX_FULL_TRACKERS)
        .map(TenantNumber::new)
        .toList();
  }

  /** About how much memory they will take. */
  public static long weigh(ByteString raw) throws IOException {
    long bytes = raw.size();
    CodedInputStream in = raw.newCodedInput();
    while (!in.isAtEnd() && in.skipField(in.readTag())) {
      bytes += BYTES_PER_REPORT;
    }
    return bytes;
  }

  /** Leaves out the fields that this release doesn't know, and throws at what no agent sends. */
  public static Reports parse(ByteString raw) throws IOException {
    Reports reports = PARSER.parseFrom(raw);
    for (Report report : reports.getReportsList()) {
      if (report.hasSliceList()
          ? report.getSliceList().getStampsCount() > report.getSliceList().getDigestsCount()
          : !report.hasCarried() && report.getSerializedSize() > MAX_REPORT_BYTES) {
        throw new IOException("a report is too large");
      }
    }
    return reports;
  }

  public static Report shortened(Report report) {
    if (report.getDeclined().getDetail().length() <= MAX_DETAIL_LENGTH) {
      return report;
    }
    var shorter = report.toBuilder();
    shorter
        .getDeclinedBuilder()
        .setDetail(report.getDeclined().getDetail().substring(0, MAX_DETAIL_LENGTH));
    return shorter.build();
  }

  private static final class Unparsed implements MethodDescriptor.Marshaller<BytesValue> {
    @Override
    public InputStream stream(BytesValue raw) {
      return raw.getValue().newInput();
    }

    @Override
    public BytesValue parse(InputStream stream) {
      try {
        // gRPC has the whole message by now, so its length is known.
        return BytesValue.of(ByteString.readFrom(stream, Math.max(1, stream.available())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
