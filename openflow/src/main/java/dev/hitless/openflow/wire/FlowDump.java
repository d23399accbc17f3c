package dev.hitless.openflow.wire;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowSink;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Flow entries as a switch sent them. Taking an entry's fingerprint costs less than decoding it, so
 * a reader can pass over what it has seen before.
 */
public final class FlowDump {
  /** A fingerprint covers all of an entry but its age and counters, in this switch's encoding. */
  public interface Skimmer {
    void accept(int table, long cookie, long fingerprint);
  }

  /**
   * Tenants choose the entries, so the key of fingerprints is secret: a foreign write that left
   * their sum as it was would go unmended.
   */
  public record Key(long high, long low) {
    public static final Key OF_THIS_PROCESS =
        new Key(new SecureRandom().nextLong(), new SecureRandom().nextLong());
  }

  private final List<ByteBuf> parts = new ArrayList<>();
  private int size;

  public static FlowDump of(List<Flow> flows) {
    ByteBuf entries = Unpooled.buffer();
    flows.forEach(flow -> FlowStatsCodec.writeEntry(entries, flow, 0));
    var dump = new FlowDump();
    dump.add(entries);
    return dump;
  }

  /**
   * Copies entries to the end of the buffer. Throws unless their lengths add up, so that reading
   * them later can't fail.
   */
  public void add(ByteBuf entries) {
    ByteBuf part = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entries));
    for (ByteBuf rest = part.duplicate(); rest.isReadable(); size++) {
      FlowStatsCodec.skipEntry(rest);
    }
    parts.add(part);
  }

  public void addAll(FlowDump other) {
    parts.addAll(other.parts);
    size += other.size;
  }

  public int size() {
    return size;
  }

  public void skim(Skimmer skimmer) {
    skim(Key.OF_THIS_PROCESS, skimmer);
  }

  public void skim(Key key, Skimmer skimmer) {
    HashFunction fingerprint = Hashing.sipHash24(key.high(), key.low());
    for (ByteBuf part : parts) {
      FlowStatsCodec.skimEntries(part.duplicate(), fingerprint, skimmer);
    }
  }

  public void decode(LongPredicate wantedCookie, FlowSink sink) {
    for (ByteBuf part : parts) {
      FlowStatsCodec.readEntries(part.duplicate(), wantedCookie, sink);
    }
  }
}
