package dev.hitless.policy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an entry says beyond the three words of {@link EntryEncoding}. Those words alone are the
 * same entry without its wide conditions, and so match every packet that it does, and more.
 *
 * <p>Its identity words are the field, the first value and the last of each wide condition. Its
 * value words are for what a put replaces, such as an action or an attachment's addresses.
 *
 * <p>A rule of IPv6 is the exception: its three words name no address, and its identity words begin
 * with the length and the two halves of each of its prefixes. A wide condition on an IPv6 prefix
 * has that form too.
 */
final class Extension {
  static final Extension NONE = new Extension(new long[0], 0);

  private static final int WORDS_PER_CONDITION = 3;
  private static final int NEXT_STAGE_WORDS = 5;
  private static final long REOPENS = 1L << Integer.SIZE;

  private static final int IPV6_WORDS = 2 * WORDS_PER_CONDITION;

  private final long[] words;
  private final int identityWords;

  /** An attachment's, if {@link #keptAddressing} has been asked. A race only reads it twice. */
  private @Nullable Addressing addressing;

  /** The identity words come first. */
  Extension(long[] words, int identityWords) {
    this.words = words;
    this.identityWords = identityWords;
  }

  static Extension of(Entry entry) {
    if (entry instanceof Attachment attachment && !attachment.addressing().isEmpty()) {
      return new Extension(attachment.addressing().toWords(), 0);
    }
    if (entry instanceof Rule(int priority, Match match, Action.Towards to)) {
      return of(new Rule(priority, match, Action.DROP)).withName(to.target());
    }
    if (!(entry instanceof Rule rule)
        || (rule.match().wide().isEmpty() && !rule.match().ipSrc().isIpv6())) {
      return NONE;
    }
    List<Prefix> ipv6 =
        rule.match().ipSrc().isIpv6()
            ? List.of(rule.match().ipSrc(), rule.match().ipDst())
            : List.of();
    int identityWords = WORDS_PER_CONDITION * (ipv6.size() + rule.match().wide().size());
    long[] words =
        new long
            [identityWords + (rule.action() instanceof Action.NextStage ? NEXT_STAGE_WORDS : 0)];
    int at = 0;
    for (Prefix prefix : ipv6) {
      at = write(words, at, MatchField.IP_VERSION, prefix);
    }
    for (Condition condition : rule.match().wide()) {
      if (condition.ipv6() instanceof Prefix prefix) {
        at = write(words, at, condition.field(), prefix);
        continue;
      }
      words[at++] = condition.field().ordinal();
      words[at++] = condition.first();
      words[at++] = condition.last();
    }
    if (rule.action()
        instanceof
        Action.NextStage(int stage, Groups srcGroups, Groups dstGroups, boolean reopens)) {
      words[at++] = stage | (reopens ? REOPENS : 0);
      for (Groups each : List.of(srcGroups, dstGroups)) {
        words[at++] = each.low();
        words[at++] = each.high();
      }
    }
    return new Extension(words, identityWords);
  }

  private static int write(long[] words, int at, MatchField field, Prefix ipv6) {
    words[at] = ipv6.length() << Byte.SIZE | field.ordinal();
    words[at + 1] = ipv6.high();
    words[at + 2] = ipv6.low();
    return at + WORDS_PER_CONDITION;
  }

  /** The entry of which that is the first three words, and this the rest. */
  Entry extend(Entry head) {
    if (!isNone() && head instanceof Attachment(int port, int vlan, long mac, _)) {
      Addressing known = addressing;
      return new Attachment(port, vlan, mac, known == null ? Addressing.fromWords(words) : known);
    }
    return !isNone() && head instanceof Rule(int priority, Match match, Action action)
        ? new Rule(
            priority,
            (isIpv6Rule() ? match.between(ipv6Source(), ipv6Target()) : match).and(conditions()),
            extend(action))
        : head;
  }

  /** An attachment's. All versions of a slice share it, so it is read once for all of them. */
  Addressing keptAddressing() {
    Addressing known = addressing;
    if (known == null) {
      known = Addressing.fromWords(words);
      addressing = known;
    }
    return known;
  }

  /** A rule that leads to a later stage sends nothing anywhere, so its three words say drop. */
  private Action extend(Action head) {
    if (head instanceof Action.ToLabel(int label, int setDscp) && words.length > identityWords) {
      return new Action.Towards(name(), label, setDscp);
    }
    if (!(head instanceof Action.Drop) || words.length != identityWords + NEXT_STAGE_WORDS) {
      return head;
    }
    int at = identityWords;
    return new Action.NextStage(
        (int) words[at],
        new Groups(words[at + 1], words[at + 2]),
        new Groups(words[at + 3], words[at + 4]),
        (words[at] & REOPENS) != 0);
  }

  /** The value words hold its letters, and then zeros. */
  private Extension withName(SwitchId target) {
    byte[] letters = target.value().getBytes(StandardCharsets.US_ASCII);
    int count = Math.ceilDiv(letters.length, Long.BYTES);
    long[] all = Arrays.copyOf(words, identityWords + count);
    ByteBuffer.wrap(Arrays.copyOf(letters, count * Long.BYTES))
        .asLongBuffer()
        .get(all, identityWords, count);
    return new Extension(all, identityWords);
  }

  private SwitchId name() {
    var letters = ByteBuffer.allocate((words.length - identityWords) * Long.BYTES);
    letters.asLongBuffer().put(words, identityWords, words.length - identityWords);
    return new SwitchId(new String(letters.array(), StandardCharsets.US_ASCII).trim());
  }

  boolean isIpv6Rule() {
    return identityWords >= IPV6_WORDS && (words[0] & 0xff) == MatchField.IP_VERSION.ordinal();
  }

  Prefix ipv6Source() {
    return prefixAt(0);
  }

  Prefix ipv6Target() {
    return prefixAt(WORDS_PER_CONDITION);
  }

  private Prefix prefixAt(int at) {
    return new Prefix(IpVersion.V6, words[at + 1], words[at + 2], (int) (words[at] >>> Byte.SIZE));
  }

  private int firstCondition() {
    return isIpv6Rule() ? IPV6_WORDS : 0;
  }

  /** Whether some condition admits several values. */
  boolean hasRange() {
    for (int at = firstCondition();
        at + WORDS_PER_CONDITION <= identityWords;
        at += WORDS_PER_CONDITION) {
      if (words[at + 1] != words[at + 2] || words[at] == MatchField.CONNECTION_END.ordinal()) {
        return true;
      }
    }
    return false;
  }

  /** The stage that its rule names, or {@link Match#ANY}. */
  int stage() {
    for (int at = 0; at + WORDS_PER_CONDITION <= identityWords; at += WORDS_PER_CONDITION) {
      if (words[at] == MatchField.STAGE.ordinal()) {
        return (int) words[at + 1];
      }
    }
    return Match.ANY;
  }

  /** Whether their stages or their IPv6 prefixes show that no packet matches both rules. */
  boolean isPlainlyApartFrom(Extension other) {
    int mine = stage();
    int theirs = other.stage();
    return (mine != theirs && mine != Match.ANY && theirs != Match.ANY)
        || (isIpv6Rule()
            && other.isIpv6Rule()
            && !(ipv6Target().overlaps(other.ipv6Target())
                && ipv6Source().overlaps(other.ipv6Source())));
  }

  /** Its value words alone. */
  Extension value() {
    return identityWords == words.length
        ? NONE
        : new Extension(Arrays.copyOfRange(words, identityWords, words.length), 0);
  }

  List<Condition> conditions() {
    var conditions = new ArrayList<Condition>();
    for (int at = firstCondition();
        at + WORDS_PER_CONDITION <= identityWords;
        at += WORDS_PER_CONDITION) {
      if (isIpv6Rule() && (words[at] & 0xff) == MatchField.CONNECTION_END.ordinal()) {
        conditions.add(Condition.of(MatchField.CONNECTION_END, prefixAt(at)));
        continue;
      }
      InvalidPolicyException.requireRange(
          "a packed field", words[at], 0, MatchField.ALL.size() - 1);
      conditions.add(
          new Condition(MatchField.ALL.get((int) words[at]), words[at + 1], words[at + 2]));
    }
    return conditions;
  }

  boolean names(MatchField field) {
    for (int at = 0; at < identityWords; at += WORDS_PER_CONDITION) {
      if (words[at] == field.ordinal()) {
        return true;
      }
    }
    return false;
  }

  boolean isNone() {
    return words.length == 0;
  }

  long[] words() {
    return words;
  }

  int identityWords() {
    return identityWords;
  }

  int compareIdentity(Extension other) {
    return Arrays.compare(words, 0, identityWords, other.words, 0, other.identityWords);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Extension that
            && identityWords == that.identityWords
            && Arrays.equals(words, that.words));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}
