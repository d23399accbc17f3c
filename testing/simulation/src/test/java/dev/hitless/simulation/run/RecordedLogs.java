package dev.hitless.simulation.run;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.store.MemoryStore;
import dev.hitless.wire.ledger.LedgerRecord;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Logs of the simulation, each with a checksum of the store that its own build made of it. */
final class RecordedLogs {
  record Log(long seed, List<LedgerRecord> records, long checksum) {}

  private RecordedLogs() {}

  /** Takes the file to write, and the number of seeds. */
  static void main(String[] arguments) throws IOException {
    try (var out =
        new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(Path.of(arguments[0]))))) {
      int seeds = Integer.parseInt(arguments[1]);
      out.writeInt(seeds);
      for (int seed = 0; seed < seeds; seed++) {
        List<LedgerRecord> records = Simulation.logOf(seed);
        out.writeInt(records.size());
        for (LedgerRecord record : records) {
          record.writeDelimitedTo(out);
        }
        out.writeLong(checksumAfter(records));
      }
    }
  }

  static List<Log> read(InputStream file) throws IOException {
    try (var in = new DataInputStream(new GZIPInputStream(file))) {
      var logs = new ArrayList<Log>();
      for (int seeds = in.readInt(); logs.size() < seeds; ) {
        var records = new ArrayList<LedgerRecord>();
        for (int count = in.readInt(); records.size() < count; ) {
          records.add(LedgerRecord.parseDelimitedFrom(in));
        }
        logs.add(new Log(logs.size(), records, in.readLong()));
      }
      return logs;
    }
  }

  static long checksumAfter(List<LedgerRecord> records) {
    var store = new MemoryStore();
    var ledger = new Ledger(store);
    records.forEach(ledger::apply);
    var checksum = new CRC32();
    store.scan(
        new byte[0],
        new byte[] {-1},
        (key, value) -> {
          if (!Ledger.holdsSums(key)) {
            checksum.update(key);
            checksum.update(value);
          }
          return true;
        });
    return checksum.getValue();
  }
}
