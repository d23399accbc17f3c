package dev.hitless.ledger.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hitless.ledger.store.Store;
import dev.hitless.policy.ClusterId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A replica that keeps every record, in order. A record is a label, then perhaps padding. */
final class Notebook implements ReplicatedState {
  private final List<String> labels = new ArrayList<>();
  private final CRC32 checksum = new CRC32();
  private @Nullable Store store;
  private int restores;
  volatile boolean caughtUp;
  private int unprovenStarts;
  byte @Nullable [] examined;
  volatile ClusterId cluster = ClusterId.NONE;
  volatile boolean atWork = true;
  volatile boolean mayChainParcels = true;
  volatile BooleanSupplier diskHangs = () -> false;
  volatile Optional<String> leader = Optional.empty();

  static byte[] record(String label, int padding) {
    byte[] text = (label + "\n").getBytes(UTF_8);
    byte[] record = new byte[text.length + padding];
    new Random(label.hashCode()).nextBytes(record);
    System.arraycopy(text, 0, record, 0, text.length);
    return record;
  }

  synchronized List<String> labels() {
    return List.copyOf(labels);
  }

  synchronized Store store() {
    return Objects.requireNonNull(store);
  }

  synchronized long checksum() {
    return checksum.getValue();
  }

  /** Those that it has applied since its last record. */
  synchronized int unprovenStarts() {
    return unprovenStarts;
  }

  synchronized int restores() {
    return restores;
  }

  @Override
  public synchronized void restore(Store restored) {
    store = restored;
    restores++;
    labels.clear();
    checksum.reset();
    restored.scan(key(0), key(Integer.MAX_VALUE), (_, record) -> note(record));
  }

  @Override
  public synchronized void apply(byte[] record) {
    Objects.requireNonNull(store).put(key(labels.size()), record);
    unprovenStarts = 0;
    note(record);
    if (labels.getLast().equals("poison")) {
      throw new IllegalStateException("a broken invariant");
    }
  }

  @Override
  public synchronized void startedUnproven(long wallMs) {
    unprovenStarts++;
  }

  private boolean note(byte[] record) {
    String start = new String(Arrays.copyOf(record, 40), UTF_8);
    checksum.update(record);
    return labels.add(start.substring(0, start.indexOf('\n')));
  }

  @Override
  public void examine(Store copy) {
    examined = copy.get(key(0));
    copy.delete(key(0));
  }

  @Override
  public ClusterId cluster() {
    return cluster;
  }

  @Override
  public void caughtUp() {
    caughtUp = true;
  }

  @Override
  public void leaderChanged(Optional<String> current) {
    leader = current;
  }

  @Override
  public boolean mayChainParcels() {
    return mayChainParcels;
  }

  @Override
  public boolean canLead() {
    return atWork && !diskHangs.getAsBoolean();
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
