package dev.hitless.ledger.raft;

import dev.hitless.policy.ClusterId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * The name of an empty file that says which cluster a data folder belongs to. Raft can't tell two
 * clusters' logs apart, and the state says so only after the log has been applied.
 */
final class ClusterIdFile {
  private static final String PREFIX = "cluster-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9a-f]{16})");

  private final Path folder;
  private final FatalErrorHandler fatalErrorHandler;
  private volatile ClusterId cluster = ClusterId.NONE;

  ClusterIdFile(Path folder, FatalErrorHandler fatalErrorHandler) throws IOException {
    this.folder = folder;
    this.fatalErrorHandler = fatalErrorHandler;
    for (Path entry : Folders.list(folder)) {
      var name = NAME.matcher(entry.getFileName().toString());
      if (name.matches()) {
        cluster = new ClusterId(HexFormat.fromHexDigitsToLong(name.group(1)));
      }
    }
  }

  ClusterId cluster() {
    return cluster;
  }

  /** A folder without a label may belong to any cluster. */
  boolean contradicts(ClusterId other) {
    return !cluster.equals(ClusterId.NONE)
        && !other.equals(ClusterId.NONE)
        && !cluster.equals(other);
  }

  void writeIfMissing(ClusterId known) {
    if (!cluster.equals(ClusterId.NONE) || known.equals(ClusterId.NONE)) {
      return;
    }
    try {
      Folders.sync(Files.createFile(folder.resolve(PREFIX + known)));
      Folders.sync(folder);
      cluster = known;
    } catch (IOException e) {
      fatalErrorHandler.diskFailed(e);
    }
  }
}
