package dev.hitless.policy;

import static dev.hitless.policy.EntryEncoding.WORDS;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's part of one switch at one version: an immutable set of entries with distinct
 * identities. Attachments come first, then rules by rising priority. An entry takes 24 bytes, and
 * more if it has an {@link Extension}.
 */
public final class Slice implements Iterable<Entry> {
  public static final Slice EMPTY = new Slice(new long[0], null);
  public static final int ENTRY_BYTES = WORDS * Long.BYTES;

  /** A slice counts as small beside one of so many times its size. */
  private static final int MUCH_LARGER = 32;

  /**
   * In one of so many times its size, a slice's entries are searched for rather than met in turn.
   */
  private static final int WORTH_SEARCHING = 8;

  /** From so many entries on, a slice takes what is known of it from the one it is edited from. */
  private static final int LARGE = 128;

  /** So many attachments are worth the memory that it takes not to read them again. */
  private static final int MANY_ATTACHMENTS = 8;

  private static final int DIGESTED_PER_PIECE = 1_000;

  private record Origin(WeakReference<Slice> earlier, Edit edit) {}

  private record Packed(long[] head, Extension extension) implements Comparable<Packed> {
    static Packed of(Entry entry) {
      var packed = new Packed(new long[WORDS], Extension.of(entry));
      EntryEncoding.pack(entry, packed.head, 0);
      return packed;
    }

    @Override
    public int compareTo(Packed other) {
      int order = EntryEncoding.compareIdentity(head, 0, other.head, 0);
      return order != 0 ? order : extension.compareIdentity(other.extension);
    }
  }

  /** What only a slice with extensions has, behind one reference, since millions have none. */
  private static final class Wide {
    final Extension[] extensions;
    volatile @Nullable Slice asFlows;

    /** Of the second section; 0 until they are counted. */
    volatile long words;

    /** Only a large slice keeps it, and an edit of one. */
    volatile @Nullable WideCounts counts;

    Wide(Extension[] extensions) {
      this.extensions = extensions;
    }
  }

  private final long[] words;
  private final @Nullable Wide wide;
  private final int attachmentCount;

  /** The length of the words is elsewhere in memory. */
  private final int size;

  private volatile @Nullable Origin origin;

  /**
   * Absent until a digest is asked for, which for the many slices made along the way it never is.
   */
  private volatile @Nullable DigestKey digestedUnder;

  private long digest;

  /** The extensions are null if all are empty. */
  Slice(long[] words, Extension @Nullable [] extensions) {
    this.words = words;
    wide = extensions == null ? null : new Wide(extensions);
    int at = 0;
    while (at < words.length && EntryEncoding.isAttachment(words[at])) {
      at += WORDS;
    }
    attachmentCount = at / WORDS;
    size = words.length / WORDS;
  }

  public static Slice of(Entry... entries) {
    return of(List.of(entries));
  }

  /** Of two entries with one identity, the later wins. */
  public static Slice of(Collection<? extends Entry> entries) {
    var packed = new Packed[entries.size()];
    int count = 0;
    for (Entry entry : entries) {
      packed[count++] = Packed.of(entry);
    }
    Arrays.sort(packed);
    var result = new SliceAppender(count);
    for (int i = 0; i < count; i++) {
      if (i + 1 == count || packed[i].compareTo(packed[i + 1]) != 0) {
        result.add(packed[i].head(), packed[i].extension());
      }
    }
    return result.slice();
  }

  /**
   * Reads what {@link #toBytes} wrote. Checks order only; {@link #requireWellFormed} does the rest.
   */
  public static Slice fromBytes(ByteBuffer bytes) {
    long[] packed = new long[bytes.remaining() / Long.BYTES];
    bytes.asLongBuffer().get(packed);
    int end = SecondSection.startIn(packed);
    if (bytes.remaining() % Long.BYTES != 0 || end % WORDS != 0) {
      throw new InvalidPolicyException("a packed slice ends in the middle of an entry");
    }
    Slice slice =
        end == packed.length
            ? new Slice(packed, null)
            : new Slice(Arrays.copyOf(packed, end), SecondSection.read(packed, end));
    for (int index = 1; index < slice.size(); index++) {
      if (slice.compareIdentity(index - 1, slice, index) >= 0) {
        throw new InvalidPolicyException("a packed slice's entries are out of order");
      }
    }
    return slice.isEmpty() ? EMPTY : slice;
  }

  public byte[] toBytes() {
    long[] packed = packed();
    var bytes = ByteBuffer.allocate(packed.length * Long.BYTES);
    bytes.asLongBuffer().put(packed);
    return bytes.array();
  }

  /** The length of {@link #toBytes}. */
  public long byteCount() {
    if (wide != null && wide.words == 0) {
      wide.words = SecondSection.wordsOf(wide.extensions);
    }
    return (long) size * ENTRY_BYTES + (wide == null ? 0 : wide.words * Long.BYTES);
  }

  private long[] packed() {
    return wide == null
        ? words
        : SecondSection.appendTo(words, wide.extensions, Math.toIntExact(byteCount() / Long.BYTES));
  }

  /** Refuses bits that no entry packs to. */
  public Slice requireWellFormed() {
    long[] again = new long[WORDS];
    for (int index = 0; index < size(); index++) {
      Entry entry = get(index);
      EntryEncoding.pack(entry, again, 0);
      if (!EntryEncoding.same(words, index * WORDS, again, 0)
          || !Extension.of(entry).equals(extensionAt(index))) {
        throw new InvalidPolicyException("a packed slice has stray bits in entry " + index);
      }
    }
    return this;
  }

  /** Whether some entry has an extension. */
  public boolean isWide() {
    return wide != null;
  }

  /**
   * The slice as a switch holds it, with one rule for each flow entry. A range of ports becomes its
   * blocks, and a block that several rules share is there once.
   */
  public Slice asFlows() {
    if (wide == null) {
      return this;
    }
    Slice flows = wide.asFlows;
    if (flows == null) {
      List<Rule> ranged = rulesWithRanges().filter(rule -> !rule.match().isOneFlow()).toList();
      flows = edited(of(ranged), of(ranged.stream().flatMap(Rule::asFlows).toList()));
      flows = flows.replacingTowards(to -> new Action.ToLabel(to.label(), to.setDscp()));
      wide.asFlows = flows;
    }
    return flows;
  }

  /** How many flow entries its wide rules make if none is shared, without making them. */
  public long wideFlowCount() {
    return wide == null ? 0 : size < LARGE ? countWideFlows() : counts(wide).wideFlows();
  }

  private long countWideFlows() {
    return IntStream.range(attachmentCount, size()).filter(this::isWideAt).count()
        + rulesWithRanges().mapToLong(rule -> rule.match().flowCount() - 1).sum();
  }

  private WideCounts counts(Wide own) {
    WideCounts known = own.counts;
    if (known == null) {
      known = count();
      own.counts = known;
    }
    return known;
  }

  /** The same few entries are often put on many switches. */
  private WideCounts counts() {
    return wide != null ? counts(wide) : isEmpty() ? WideCounts.NONE : count();
  }

  private WideCounts count() {
    return new WideCounts(
        countWideFlows(),
        countAttachmentFlows(),
        IntStream.range(attachmentCount, size()).filter(at -> extensionAt(at).isIpv6Rule()).count(),
        rulesAboutConnections().count(),
        rulesWithRanges().map(Rule::priority).collect(Collectors.toUnmodifiableSet()));
  }

  /**
   * The same as {@link #edited}. A large slice passes on what has been worked out about it, so that
   * one machine more doesn't cost a look at all the others.
   */
  Slice after(Slice delete, Slice put) {
    Slice result = edited(delete, put);
    if (wide == null
        || result.wide == null
        || result.wide == wide
        || result.size < LARGE
        || delete.size + put.size > size / 4) {
      return result;
    }
    Slice gone = withIdentities(delete.with(put));
    WideCounts before = counts(wide);
    WideCounts after = before.replacing(gone.counts(), put.counts());
    result.wide.counts = after;
    if (wide.words != 0) {
      result.wide.words = wide.words - gone.secondSectionWords() + put.secondSectionWords();
    }
    // The blocks of a range may be other rules' flow entries too, but only at their own priority.
    if (wide.asFlows instanceof Slice flows
        && !gone.hasRuleAt(after.rangedPriorities())
        && !put.hasRuleAt(after.rangedPriorities())) {
      Slice flowsPut = put.asFlows();
      result.wide.asFlows =
          flows.wide == wide && flowsPut.equals(put) ? result : flows.after(gone, flowsPut);
    }
    return result;
  }

  private long secondSectionWords() {
    return wide == null ? 0 : (byteCount() - (long) size * ENTRY_BYTES) / Long.BYTES - 1;
  }

  private boolean hasRuleAt(Set<Integer> priorities) {
    return !priorities.isEmpty()
        && IntStream.range(attachmentCount, size)
            .anyMatch(at -> priorities.contains(priorityAt(at)));
  }

  private Stream<Rule> rulesWithRanges() {
    return IntStream.range(attachmentCount, size())
        .filter(index -> extensionAt(index).hasRange())
        .mapToObj(index -> (Rule) get(index));
  }

  /** Whether some rule asks about a packet's connection, so that the switch must track them. */
  public boolean tracksConnections() {
    return wide != null
        && (size < LARGE
            ? rulesAboutConnections().findAny().isPresent()
            : counts(wide).connectionRules() > 0);
  }

  /** Those that name {@link MatchField#REPLY} or {@link MatchField#RELATED}. */
  public Stream<Rule> rulesAboutConnections() {
    return IntStream.range(attachmentCount, size())
        .filter(
            at ->
                extensionAt(at).names(MatchField.REPLY)
                    || extensionAt(at).names(MatchField.RELATED))
        .mapToObj(at -> (Rule) get(at));
  }

  public boolean hasIpv6Rules() {
    return wide != null
        && (size < LARGE
            ? Arrays.stream(wide.extensions).anyMatch(Extension::isIpv6Rule)
            : counts(wide).ipv6Rules() > 0);
  }

  public boolean hasIpv6Addresses() {
    for (int index = 0; wide != null && index < attachmentCount; index++) {
      if (AddressingWords.hasIpv6(wide.extensions[index].words())) {
        return true;
      }
    }
    return false;
  }

  boolean isWideAt(int index) {
    return !extensionAt(index).isNone();
  }

  Extension extensionAt(int index) {
    return wide == null ? Extension.NONE : wide.extensions[index];
  }

  private Extension @Nullable [] extensions() {
    return wide == null ? null : wide.extensions;
  }

  private int compareIdentity(int index, Slice other, int otherIndex) {
    int order =
        EntryEncoding.compareIdentity(words, index * WORDS, other.words, otherIndex * WORDS);
    return order != 0 ? order : extensionAt(index).compareIdentity(other.extensionAt(otherIndex));
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int attachmentCount() {
    return attachmentCount;
  }

  /** The entries that its attachments take in a switch's table of attachments. */
  public int attachmentFlowCount() {
    return wide == null
        ? attachmentCount
        : size < LARGE && wide.counts == null
            ? countAttachmentFlows()
            : counts(wide).attachmentFlows();
  }

  private int countAttachmentFlows() {
    return attachments().stream().mapToInt(each -> each.addressing().flowCount()).sum();
  }

  /** Those that name their interfaces. Most slices have no port that high, and are not read. */
  public Stream<Attachment> attachmentsWithIds() {
    return wide == null
            || attachmentCount == 0
            || ((Attachment) EntryEncoding.unpack(words, (attachmentCount - 1) * WORDS)).port()
                < InterfaceIds.FIRST_PORT
        ? Stream.empty()
        : attachments().stream().filter(each -> !each.interfaceId().isEmpty());
  }

  /** How many different stages its rules name. */
  long stageCount() {
    return IntStream.range(attachmentCount, size)
        .map(at -> extensionAt(at).stage())
        .filter(stage -> stage != Match.ANY)
        .distinct()
        .count();
  }

  /** The slice without its rules. */
  public Slice attachmentsAlone() {
    var alone = new SliceAppender(attachmentCount);
    alone.add(words, extensions(), 0, attachmentCount);
    return alone.slice();
  }

  public int ruleCount() {
    return size() - attachmentCount;
  }

  /**
   * 0 when empty. A slice lies on one switch, so the first key's digest is the one worth keeping.
   */
  public long digest(DigestKey key) {
    if (isEmpty() || key.equals(digestedUnder)) {
      return digest;
    }
    long computed = key.hash(packed());
    synchronized (this) {
      if (digestedUnder == null) {
        digest = computed;
        digestedUnder = key;
      }
    }
    return computed;
  }

  /** Works out the digests of the large ones side by side, since they are about to be asked for. */
  public static <T> void digestAhead(
      List<T> items, Function<T, Slice> sliceOf, Function<T, DigestKey> keyOf) {
    var large = new ArrayList<Map.Entry<Slice, DigestKey>>();
    int entries = 0;
    for (T item : items) {
      Slice slice = sliceOf.apply(item);
      if (slice.size >= LARGE && slice.digestedUnder == null) {
        large.add(Map.entry(slice, keyOf.apply(item)));
        entries += slice.size;
      }
    }
    if (entries >= 2 * DIGESTED_PER_PIECE) {
      int piece = (int) Math.max(1, (long) large.size() * DIGESTED_PER_PIECE / entries);
      Parallel.map(large, piece, each -> each.getKey().digest(each.getValue()));
    }
  }

  /** Those of its attachments whose {@link Attachment#place}s pass the test. */
  public List<Attachment> attachmentsAt(IntPredicate place) {
    var found = new ArrayList<Attachment>();
    for (int index = 0; index < attachmentCount; index++) {
      if (place.test(((Attachment) EntryEncoding.unpack(words, index * WORDS)).place())) {
        found.add((Attachment) get(index));
      }
    }
    return found;
  }

  public Entry get(int index) {
    Entry head = EntryEncoding.unpack(words, index * WORDS);
    return attachmentCount >= MANY_ATTACHMENTS
            && head instanceof Attachment(int port, int vlan, long mac, _)
        ? new Attachment(port, vlan, mac, extensionAt(index).keptAddressing())
        : extensionAt(index).extend(head);
  }

  public List<Attachment> attachments() {
    return view(0, attachmentCount, Attachment.class);
  }

  public List<Rule> rules() {
    return view(attachmentCount, size(), Rule.class);
  }

  @Override
  public Iterator<Entry> iterator() {
    return view(0, size(), Entry.class).iterator();
  }

  /** Whether this very entry is here, action or address included. */
  public boolean contains(Entry entry) {
    Packed key = Packed.of(entry);
    int index = search(0, key.head(), 0, key.extension());
    return index >= 0
        && EntryEncoding.same(words, index * WORDS, key.head(), 0)
        && extensionAt(index).equals(key.extension());
  }

  /** The index of the entry with that one's identity; negative if there is none. */
  public int indexOf(Entry entry) {
    Packed key = Packed.of(entry);
    return search(0, key.head(), 0, key.extension());
  }

  /** The entries of an edit mostly lie side by side, so it looks first where the last one ended. */
  private int search(int from, Slice keys, int key) {
    int order = from < size ? compareIdentity(from, keys, key) : 1;
    if (order >= 0) {
      return order == 0 ? from : -1 - from;
    }
    return search(from + 1, keys.words, key, keys.extensionAt(key));
  }

  private int search(int from, long[] keys, int key, Extension extension) {
    int low = from;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = EntryEncoding.compareIdentity(words, middle * WORDS, keys, key * WORDS);
      order = order != 0 ? order : extensionAt(middle).compareIdentity(extension);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1 - low;
  }

  public Optional<Attachment> attachmentAt(int port, int vlan) {
    int index = indexOf(new Attachment(port, vlan, Attachment.NO_MAC));
    return index < 0 ? Optional.empty() : Optional.of((Attachment) get(index));
  }

  public boolean hasAttachment(int port, int vlan) {
    return indexOf(new Attachment(port, vlan, Attachment.NO_MAC)) >= 0;
  }

  /** Whether the two have the very same attachments. */
  public boolean hasAttachmentsOf(Slice other) {
    if (attachmentCount != other.attachmentCount) {
      return false;
    }
    for (int index = 0; index < attachmentCount; index++) {
      if (!EntryEncoding.same(words, index * WORDS, other.words, index * WORDS)
          || !extensionAt(index).equals(other.extensionAt(index))) {
        return false;
      }
    }
    return true;
  }

  /** Whether some rule outputs to a port that passes the test. */
  public boolean sendsTo(IntPredicate port) {
    for (int at = attachmentCount * WORDS; at < words.length; at += WORDS) {
      int output = EntryEncoding.outputOf(words[at + 2]);
      if (output != 0 && port.test(output)) {
        return true;
      }
    }
    return false;
  }

  /** The rules that output to a port that passes the test, or send towards that label. */
  Stream<Rule> rulesThatSend(IntPredicate port, int label) {
    return IntStream.range(attachmentCount, size())
        .filter(
            index -> {
              long action = words[index * WORDS + 2];
              if (EntryEncoding.hasLabel(action)) {
                return ((Action.ToLabel) EntryEncoding.unpackAction(action)).label() == label;
              }
              int output = EntryEncoding.outputOf(action);
              return output != 0 && port.test(output);
            })
        .mapToObj(index -> (Rule) get(index));
  }

  /** Gives the port of each rule that outputs to one. */
  public void forEachOutput(IntConsumer port) {
    for (int at = attachmentCount * WORDS; at < words.length; at += WORDS) {
      int output = EntryEncoding.outputOf(words[at + 2]);
      if (output != 0) {
        port.accept(output);
      }
    }
  }

  /** Whether some rule hands packets to the underlay. */
  public boolean usesUnderlay() {
    for (int at = attachmentCount * WORDS; at < words.length; at += WORDS) {
      if (EntryEncoding.hasLabel(words[at + 2])) {
        return true;
      }
    }
    return false;
  }

  /** Whether some rule sends packets anywhere, by a port or by the underlay. */
  public boolean passesOn() {
    return sendsTo(_ -> true) || usesUnderlay();
  }

  /** Those of the switches that its rules send towards. */
  public BitSet labels() {
    var labels = new BitSet(0);
    forEachLabel(labels::set);
    return labels;
  }

  /** Gives the label of each rule that has one. */
  public void forEachLabel(IntConsumer label) {
    for (int at = attachmentCount * WORDS; at < words.length; at += WORDS) {
      if (EntryEncoding.hasLabel(words[at + 2])) {
        label.accept(((Action.ToLabel) EntryEncoding.unpackAction(words[at + 2])).label());
      }
    }
  }

  Slice replacingTowards(Function<Action.Towards, Action> replacement) {
    if (!usesUnderlay()) {
      return this;
    }
    var replaced = new ArrayList<Rule>();
    for (int index = attachmentCount; index < size(); index++) {
      if (EntryEncoding.hasLabel(words[index * WORDS + 2])
          && get(index) instanceof Rule(int priority, Match match, Action.Towards to)) {
        replaced.add(new Rule(priority, match, replacement.apply(to)));
      }
    }
    return with(of(replaced));
  }

  /** Gives the DSCP of each rule that sets one. */
  void forEachMark(IntConsumer dscp) {
    for (int at = attachmentCount * WORDS; at < words.length; at += WORDS) {
      if (EntryEncoding.unpackAction(words[at + 2]) instanceof Action.Output to
          && to.setDscp() != Action.Output.KEEP_DSCP) {
        dscp.accept(to.setDscp());
      }
    }
  }

  int priorityAt(int index) {
    return EntryEncoding.priorityOf(words[index * WORDS]);
  }

  /** For a wide rule it may match more packets than the rule does. */
  Ternary ternary(int index) {
    Ternary head = EntryEncoding.ternary(words, index);
    Extension extension = extensionAt(index);
    if (extension.isIpv6Rule()) {
      head = EntryEncoding.ofIpv6(head, extension.ipv6Source(), extension.ipv6Target());
    }
    return extension.isNone() ? head : EntryEncoding.narrowed(head, extension.conditions());
  }

  /** The next index whose entry doesn't begin with the same bits; with no bits, simply the next. */
  int endOfRun(int index, int bits) {
    int last = index;
    int stride = bits == 0 ? 0 : 1;
    for (boolean widening = true; stride > 0; stride = widening ? 2 * stride : stride / 2) {
      if (last + stride < size()
          && EntryEncoding.beginAlike(words, index * WORDS, (last + stride) * WORDS, bits)) {
        last += stride;
      } else {
        widening = false;
      }
    }
    return last + 1;
  }

  /** Where the rules of that priority begin, or would. */
  int firstAt(int priority) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (EntryEncoding.priorityOf(words[middle * WORDS]) < priority) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The entries here that the other slice doesn't hold exactly. */
  public Slice minus(Slice other) {
    if (this == other || isEmpty() || other.isEmpty()) {
      return this == other ? EMPTY : this;
    }
    var kept = new SliceAppender(0);
    boolean searches = size() <= other.size() / WORTH_SEARCHING;
    int mine = 0;
    int theirs = 0;
    int keptFrom = 0;
    while (mine < size() && theirs < other.size()) {
      // Versions of a slice are mostly alike, so a run of equal entries is skipped at once.
      int run = equalRun(mine, other, theirs);
      if (run > 0) {
        kept.add(words, extensions(), keptFrom, mine - keptFrom);
        mine += run;
        keptFrom = mine;
        theirs += run;
      } else if (compareIdentity(mine, other, theirs) > 0) {
        int next = searches ? other.search(theirs, this, mine) : theirs + 1;
        theirs = next < 0 ? -1 - next : next;
      } else {
        mine++;
      }
    }
    if (keptFrom == 0) {
      return this;
    }
    kept.add(words, extensions(), keptFrom, size() - keptFrom);
    return kept.slice();
  }

  /** How many entries from there on are the very same in both. */
  private int equalRun(int mine, Slice other, int theirs) {
    if (!EntryEncoding.same(words, mine * WORDS, other.words, theirs * WORDS)) {
      return 0;
    } else if (wide != null && other.wide != null) {
      return equalWideRun(mine, wide.extensions, other, theirs, other.wide.extensions);
    } else if (isWide() || other.isWide()) {
      int run = 0;
      while (mine + run < size
          && theirs + run < other.size
          && EntryEncoding.same(words, (mine + run) * WORDS, other.words, (theirs + run) * WORDS)
          && extensionAt(mine + run).equals(other.extensionAt(theirs + run))) {
        run++;
      }
      return run;
    }
    int alike =
        Arrays.mismatch(
            words, mine * WORDS, words.length, other.words, theirs * WORDS, other.words.length);
    return alike < 0 ? size() - mine : alike / WORDS;
  }

  /** It goes in stretches, since either array may stay equal long after the other has differed. */
  private int equalWideRun(int mine, Extension[] own, Slice other, int theirs, Extension[] others) {
    int most = Math.min(size - mine, other.size - theirs);
    int run = 0;
    while (run < most) {
      int end = Math.min(most, 2 * run + 8);
      int alike =
          Arrays.mismatch(
              words,
              (mine + run) * WORDS,
              (mine + end) * WORDS,
              other.words,
              (theirs + run) * WORDS,
              (theirs + end) * WORDS);
      int until = alike < 0 ? end : run + alike / WORDS;
      while (run < until && own[mine + run].equals(others[theirs + run])) {
        run++;
      }
      if (run < end) {
        break;
      }
    }
    return run;
  }

  /**
   * The exact edit that makes this slice of that one. A small one is remembered, so a version of a
   * large slice is compared with the one before it only once, however long both are live.
   */
  public Edit editFrom(Slice earlier) {
    Origin known = origin;
    if (known != null && known.earlier().refersTo(earlier)) {
      return known.edit();
    }
    Edit edit = Edit.between(earlier, this);
    int most = size < LARGE ? size / MUCH_LARGER : Math.max(LARGE / 2, size / MUCH_LARGER);
    if (!edit.isEmpty() && edit.delete().size() + edit.put().size() < most) {
      if (attachmentCount >= MANY_ATTACHMENTS) {
        edit.put().keepAttachmentsRead();
      }
      origin = new Origin(new WeakReference<>(earlier), edit);
    }
    return edit;
  }

  private void keepAttachmentsRead() {
    for (int index = 0; index < attachmentCount; index++) {
      if (isWideAt(index)) {
        extensionAt(index).keptAddressing();
      }
    }
    counts();
  }

  /** Its attachments that the other doesn't hold exactly. */
  List<Attachment> attachmentsSince(Slice earlier) {
    return origin instanceof Origin known && known.earlier().refersTo(earlier)
        ? known.edit().put().attachments()
        : attachmentsAlone().minus(earlier.attachmentsAlone()).attachments();
  }

  /** The entries here whose identity the other slice doesn't have. */
  public Slice withoutIdentities(Slice other) {
    return edited(other, EMPTY);
  }

  /** The entries here whose identity the other slice has too. */
  Slice withIdentities(Slice other) {
    var found = new SliceAppender(Math.min(size(), other.size()));
    int mine = 0;
    for (int theirs = 0; theirs < other.size() && mine < size(); theirs++) {
      int index = search(mine, other, theirs);
      if (index >= 0) {
        found.add(words, extensions(), index, 1);
      }
      mine = index < 0 ? -1 - index : index + 1;
    }
    return found.slice();
  }

  /** This slice with those entries put in, replacing any of the same identity. */
  public Slice with(Slice put) {
    return edited(EMPTY, put);
  }

  /** Edits are mostly far smaller than their slice, so what lies between them is copied in runs. */
  Slice edited(Slice delete, Slice put) {
    if (isEmpty() || (delete.isEmpty() && put.isEmpty())) {
      return isEmpty() ? put : this;
    }
    // Exactly the length if the edit is exact, which spares a second copy.
    var result = new SliceAppender(Math.max(0, size() + put.size() - delete.size()));
    int mine = 0;
    int deleted = 0;
    int added = 0;
    while (deleted < delete.size() || added < put.size()) {
      boolean puts =
          deleted == delete.size()
              || (added < put.size() && put.compareIdentity(added, delete, deleted) < 0);
      int found = puts ? search(mine, put, added) : search(mine, delete, deleted);
      int until = found < 0 ? -1 - found : found;
      result.add(words, extensions(), mine, until - mine);
      mine = found < 0 ? until : until + 1;
      if (puts) {
        result.add(put.words, put.extensions(), added++, 1);
      } else {
        deleted++;
      }
    }
    result.add(words, extensions(), mine, size() - mine);
    return result.slice();
  }

  private <T> List<T> view(int from, int until, Class<T> kind) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return kind.cast(Slice.this.get(from + Objects.checkIndex(index, size())));
      }

      @Override
      public int size() {
        return until - from;
      }
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Slice slice
            && size == slice.size
            && !differsInDigest(slice)
            && Arrays.equals(words, slice.words)
            && Arrays.equals(extensions(), slice.extensions()));
  }

  /** Two versions of a large slice may be alike for megabytes. */
  private boolean differsInDigest(Slice other) {
    DigestKey key = digestedUnder;
    return key != null && key.equals(other.digestedUnder) && digest != other.digest;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return view(0, size(), Entry.class).toString();
  }
}
