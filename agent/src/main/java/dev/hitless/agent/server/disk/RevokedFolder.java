package dev.hitless.agent.server.disk;

import dev.hitless.protocol.Receipts;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Receipt;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificates that controllers have told one switch's agents are revoked. Each is an empty
 * file, named {@code SERIAL.REVISION}, so that an old and a new agent overwrite nothing of each
 * other's. The name ends in {@code .accused} while only one controller has said so. Thread-safe.
 */
public final class RevokedFolder {
  private static final Logger log = LoggerFactory.getLogger(RevokedFolder.class);
  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]{1,40})\\.(\\d{1,18})(\\.accused)?");
  private static final long MAX_REVISION = 999_999_999_999_999_999L;

  private final Path folder;

  /** Each with the lowest revision at which it was named, since a restore takes revisions back. */
  private final Map<SerialNumber, Long> revoked = new ConcurrentHashMap<>();

  /** Those of them that no second controller has named. */
  private final Set<SerialNumber> accused = ConcurrentHashMap.newKeySet();

  /** Those whose files may not be as {@link #revoked} has them. */
  private final Set<SerialNumber> unsaved = new HashSet<>();

  private final ReceiptFolder receipts;
  private final SeveralVotersFile severalVoters;
  private final ControllerListFile controllers;
  private final WitnessFiles witnessed;
  private boolean saving;

  /** Blocks while it reads the folder. */
  public RevokedFolder(Path folder) {
    this.folder = folder.toAbsolutePath();
    receipts = new ReceiptFolder(this.folder.resolve("receipts"), Receipts.MAX_KEPT);
    severalVoters = new SeveralVotersFile(this.folder);
    controllers = new ControllerListFile(this.folder);
    witnessed = new WitnessFiles(this.folder);
    try {
      List<Matcher> names = files();
      names.forEach(name -> revoked.merge(serialIn(name), revisionIn(name), Math::min));
      accused.addAll(revoked.keySet());
      names.stream()
          .filter(name -> !isOfAccused(name))
          .forEach(name -> accused.remove(serialIn(name)));
    } catch (IOException e) {
      log.warn("Can't read {} ({}), so the controllers' lists must do", folder, e.toString());
    }
  }

  /** For a process that keeps nothing, and so runs none of the saving that this hands out. */
  public static RevokedFolder absent() {
    return new RevokedFolder(Path.of("/nonexistent/hitless"));
  }

  /** Whether any controller has called it revoked. */
  public boolean contains(SerialNumber serial) {
    return revoked.containsKey(serial);
  }

  /** Whether that doesn't rest on the word of one controller of several. */
  public boolean isCertain(SerialNumber serial) {
    return contains(serial) && !accused.contains(serial);
  }

  /** Another controller has denied it since. That changes nothing if it is certain. */
  public synchronized void acquit(SerialNumber serial, Executor disk) {
    if (accused.contains(serial)) {
      forget(serial);
      saveSoon(disk);
    }
  }

  private void forget(SerialNumber serial) {
    revoked.remove(serial);
    accused.remove(serial);
    unsaved.add(serial);
  }

  public SeveralVotersFile severalVoters() {
    return severalVoters;
  }

  public ControllerListFile controllers() {
    return controllers;
  }

  public WitnessFiles witnessed() {
    return witnessed;
  }

  public ReceiptFolder receipts() {
    return receipts;
  }

  /** Leaves out those of certificates that have been reinstated. */
  public List<Receipt> receiptsInForce() {
    return pageOf(receipts.latest());
  }

  public List<Receipt> receiptsInForceBefore(long seal) {
    return pageOf(receipts.latest().dropWhile(each -> each.getSeal() != seal).skip(1));
  }

  private List<Receipt> pageOf(Stream<Receipt> latest) {
    return latest
        .filter(each -> each.getCertificate().isEmpty() || isNamed(each.getCertificate()))
        .limit(Receipts.PAGE)
        .toList();
  }

  private boolean isNamed(String serial) {
    try {
      return contains(SerialNumber.parse(serial));
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  public List<SerialNumber> besides(Set<SerialNumber> named) {
    return revoked.keySet().stream().filter(each -> !named.contains(each)).toList();
  }

  /** For a list that needs no second controller's word. */
  public void learn(long revision, Set<SerialNumber> named, boolean whole, Executor disk) {
    learn(revision, named, _ -> true, whole, disk);
  }

  /**
   * Whatever is named counts, at any revision, or a thief could outbid its own revocation in
   * advance. Only a whole list of a later revision reinstates one, so a controller that lags can't.
   */
  public synchronized void learn(
      long revision,
      Set<SerialNumber> named,
      Predicate<SerialNumber> isCertain,
      boolean whole,
      Executor disk) {
    long known = Math.clamp(revision, 0, MAX_REVISION);
    for (SerialNumber serial : named) {
      if (!contains(serial)) {
        accused.add(serial);
      }
      if (accused.contains(serial) && isCertain.test(serial)) {
        accused.remove(serial);
        unsaved.add(serial);
      }
      if (known < revoked.getOrDefault(serial, Long.MAX_VALUE)) {
        revoked.put(serial, known);
        unsaved.add(serial);
      }
    }
    if (whole) {
      revoked.forEach(
          (serial, since) -> {
            if (since < known && !named.contains(serial)) {
              forget(serial);
            }
          });
    }
    saveSoon(disk);
  }

  private void saveSoon(Executor disk) {
    if (!saving && !unsaved.isEmpty()) {
      saving = true;
      disk.execute(this::save);
    }
  }

  /** Unless it was first named later, and so revoked again. The next {@link #learn} saves this. */
  public synchronized void reinstate(SerialNumber serial, long revision) {
    if (revoked.getOrDefault(serial, Long.MAX_VALUE) < revision) {
      forget(serial);
    }
  }

  private void save() {
    for (Set<SerialNumber> due = takeUnsaved(); !due.isEmpty(); due = takeUnsaved()) {
      try {
        write(due);
      } catch (IOException e) {
        log.warn("Can't write {}: {}", folder, e.toString());
        leaveForTheNextList(due);
        return;
      }
    }
  }

  private synchronized Set<SerialNumber> takeUnsaved() {
    Set<SerialNumber> due = Set.copyOf(unsaved);
    unsaved.clear();
    saving = !due.isEmpty();
    return due;
  }

  private synchronized void leaveForTheNextList(Set<SerialNumber> due) {
    unsaved.addAll(due);
    saving = false;
  }

  private void write(Set<SerialNumber> due) throws IOException {
    Files.createDirectories(folder);
    Map<SerialNumber, String> wanted = namesOf(due);
    for (String name : wanted.values()) {
      Files.write(folder.resolve(name), new byte[0]);
    }
    for (Matcher name : files()) {
      String kept = wanted.get(serialIn(name));
      if (due.contains(serialIn(name))
          && (kept == null || (isOfAccused(name) && !kept.equals(name.group())))) {
        Files.deleteIfExists(folder.resolve(name.group()));
      }
    }
    for (Path each : List.of(folder, folder.resolve(".."))) {
      try (var channel = FileChannel.open(each)) {
        channel.force(true);
      }
    }
  }

  private synchronized Map<SerialNumber, String> namesOf(Set<SerialNumber> due) {
    var names = new HashMap<SerialNumber, String>();
    for (SerialNumber each : due) {
      if (revoked.get(each) instanceof Long since) {
        names.put(each, each + "." + since + (accused.contains(each) ? ".accused" : ""));
      }
    }
    return names;
  }

  private static boolean isOfAccused(Matcher name) {
    return name.group(3) != null;
  }

  private List<Matcher> files() throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.map(file -> NAME.matcher(String.valueOf(file.getFileName())))
          .filter(Matcher::matches)
          .toList();
    }
  }

  private static SerialNumber serialIn(Matcher name) {
    return SerialNumber.parse(name.group(1));
  }

  private static long revisionIn(Matcher name) {
    return Long.parseLong(name.group(2));
  }
}
