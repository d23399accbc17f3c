package dev.hitless.agent.core.tables;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.hitless.agent.core.pipeline.EntryForm;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.CopiedSlice;
import dev.hitless.wire.agent.TableCopyHead;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** A {@link TableCopy} as handover.proto has it. */
public final class TableCopyCodec {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_SHARDS = 1 << 16;
  private static final List<EntryForm> FORMS = List.of(EntryForm.values());

  private TableCopyCodec() {}

  public static void write(TableCopy copy, OutputStream stream) throws IOException {
    FlowDump.Key key = copy.fingerprintKey();
    var head =
        TableCopyHead.newBuilder()
            .setLevel(FormatLevel.SUPPORTED)
            .setDatapathId(copy.datapath().value())
            .setGeneration(copy.generation())
            .setUnvouchedParts(
                copy.unvouched().stream().mapToLong(part -> 1L << part.index()).sum())
            .setFingerprintKey(DigestKeys.write(new DigestKey(key.high(), key.low())))
            .setSliceCount(copy.slices().size());
    copy.summing()
        .ifPresent(
            sums ->
                head.setShardCount(sums.shardCount()).setDigestKey(DigestKeys.write(sums.key())));
    var out = CodedOutputStream.newInstance(stream, BUFFER_BYTES);
    out.writeMessageNoTag(head.build());
    for (TableCopy.Held held : copy.slices()) {
      out.writeMessageNoTag(describe(held));
    }
    out.flush();
  }

  private static CopiedSlice describe(TableCopy.Held held) {
    PlacedSlice placement = held.slice().placement();
    LiveSlice live = placement.live();
    var slice =
        CopiedSlice.newBuilder()
            .setTenant(held.tenant().value())
            .setOpenEnded(live.openEnded())
            .setStampVersion(live.stamp().version().value())
            .setStampSeries(live.stamp().series().value())
            .setZone(placement.zone())
            .setDropsFragments(placement.dropsFragments())
            .setHidesOldEntries(placement.hidesOldEntries())
            .setForm(FORMS.indexOf(placement.form()));
    held.fingerprint().ifPresent(slice::setFingerprint);
    var contents = new ArrayList<Slice>();
    for (PlacedSlice.Generation each : placement.generations()) {
      contents.add(each.slice());
      slice.addGenerations(
          CopiedSlice.Generation.newBuilder()
              .setSlice(UnsafeByteOperations.unsafeWrap(each.slice().toBytes()))
              .setBit(each.bit())
              .setLabel(each.label()));
    }
    for (LiveSlice.Row row : live.rows()) {
      slice.addRows(
          CopiedSlice.Row.newBuilder()
              .setVersion(row.version().value())
              .setSeries(row.series().value())
              .setGeneration(contents.indexOf(row.slice())));
    }
    return slice.build();
  }

  /** Throws unless it is whole, and this release understands all of it. */
  public static TableCopy read(InputStream stream) throws IOException {
    var in = CodedInputStream.newInstance(stream, BUFFER_BYTES);
    TableCopyHead head = next(in, TableCopyHead.parser());
    require(head.getLevel() <= FormatLevel.SUPPORTED);
    require(Integer.compareUnsigned(head.getShardCount(), MAX_SHARDS) <= 0);
    try {
      var slices = new ArrayList<TableCopy.Held>();
      while (slices.size() != head.getSliceCount()) {
        slices.add(heldOf(next(in, CopiedSlice.parser())));
      }
      DigestKey key = DigestKeys.read(head.getFingerprintKey());
      return new TableCopy(
          new DatapathId(head.getDatapathId()),
          head.getGeneration(),
          slices,
          IntStream.range(0, TablePartition.COUNT)
              .filter(index -> (head.getUnvouchedParts() >>> index & 1) != 0)
              .mapToObj(TablePartition::new)
              .toList(),
          new FlowDump.Key(key.high(), key.low()),
          Optional.of(head.getShardCount())
              .filter(count -> count > 0)
              .map(count -> new TableCopy.Summing(count, DigestKeys.read(head.getDigestKey()))));
    } catch (InvalidPolicyException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private static TableCopy.Held heldOf(CopiedSlice slice) throws IOException {
    require(
        slice.getTenant() > 0
            && slice.getRowsCount() > 0
            && slice.getRowsCount() <= LiveSlice.MAX_ROWS);
    var generations = new ArrayList<PlacedSlice.Generation>();
    for (CopiedSlice.Generation each : slice.getGenerationsList()) {
      Slice content = Slice.fromBytes(known(each).getSlice().asReadOnlyByteBuffer());
      generations.add(new PlacedSlice.Generation(content, each.getBit(), each.getLabel()));
    }
    var rows = new ArrayList<LiveSlice.Row>();
    for (CopiedSlice.Row row : slice.getRowsList()) {
      Slice content = generations.get(known(row).getGeneration()).slice();
      rows.add(
          new LiveSlice.Row(new Version(row.getVersion()), content, new Version(row.getSeries())));
    }
    var stamp =
        new Stamp(new Version(slice.getStampVersion()), new Version(slice.getStampSeries()));
    var live = new LiveSlice(List.copyOf(rows), slice.getOpenEnded(), stamp);
    return new TableCopy.Held(
        new TenantNumber(slice.getTenant()),
        InstalledSlice.of(
            new PlacedSlice(
                live,
                List.copyOf(generations),
                slice.getZone(),
                slice.getDropsFragments(),
                slice.getHidesOldEntries(),
                FORMS.get(slice.getForm()))),
        slice.hasFingerprint() ? OptionalLong.of(slice.getFingerprint()) : OptionalLong.empty());
  }

  private static <M extends Message> M next(CodedInputStream in, Parser<M> parser)
      throws IOException {
    in.resetSizeCounter();
    return known(in.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
  }

  private static <M extends Message> M known(M message) throws IOException {
    require(message.getUnknownFields().isEmpty());
    return message;
  }

  private static void require(boolean isUnderstood) throws IOException {
    if (!isUnderstood) {
      throw new InvalidProtocolBufferException("it is damaged, or of a later release");
    }
  }
}
