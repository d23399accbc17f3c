package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What an entry says beyond the three words of {@link EntryEncoding}. Those words alone are the
 * same entry without its wide conditions, and so match every packet that it does, and more.
 *
 * <p>Its identity words are the field, the first value and the last of each wide condition. Its
 * value words are for what a put replaces, such as an action or an attachment's addresses. No entry
 * has any yet.
 */
final class Extension {
  static final Extension NONE = new Extension(new long[0], 0);

  private static final int WORDS_PER_CONDITION = 3;

  private final long[] words;
  private final int identityWords;

  /** The identity words come first. */
  Extension(long[] words, int identityWords) {
    this.words = words;
    this.identityWords = identityWords;
  }

  static Extension of(Entry entry) {
    if (entry instanceof Attachment attachment && !attachment.addressing().isNone()) {
      return new Extension(attachment.addressing().toWords(), 0);
    }
    if (!(entry instanceof Rule rule) || rule.match().wide().isEmpty()) {
      return NONE;
    }
    long[] words = new long[WORDS_PER_CONDITION * rule.match().wide().size()];
    int at = 0;
    for (Condition condition : rule.match().wide()) {
      words[at++] = condition.field().ordinal();
      words[at++] = condition.first();
      words[at++] = condition.last();
    }
    return new Extension(words, words.length);
  }

  /** The entry of which that is the first three words, and this the rest. */
  Entry extend(Entry head) {
    if (!isNone() && head instanceof Attachment(int port, int vlan, long mac, _)) {
      return new Attachment(port, vlan, mac, Addressing.fromWords(words));
    }
    return !isNone() && head instanceof Rule(int priority, Match match, Action action)
        ? new Rule(priority, match.and(conditions()), action)
        : head;
  }

  List<Condition> conditions() {
    var conditions = new ArrayList<Condition>();
    for (int at = 0; at + WORDS_PER_CONDITION <= identityWords; at += WORDS_PER_CONDITION) {
      InvalidPolicyException.requireRange(
          "a packed field", words[at], 0, MatchField.ALL.size() - 1);
      conditions.add(
          new Condition(MatchField.ALL.get((int) words[at]), words[at + 1], words[at + 2]));
    }
    return conditions;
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
    return other instanceof Extension that
        && identityWords == that.identityWords
        && Arrays.equals(words, that.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }
}
