package dev.hitless.network.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The comment that ends a copy of a tenant's stored file. It says which file the tenant had when
 * the copy was made, and tells this copy from others.
 */
public final class CopyMark {
  private static final String FORM =
      "# hitless: copy %s of file %s%s. It is refused once another file has been applied.";

  /** Such a copy knows nothing of the edits that came after its version. */
  private static final String EARLIER = ", at an earlier version";

  /** Ends an earlier version's text in the API. Unlike a copy, that may be applied at any time. */
  private static final String OLD_TEXT = "# hitless: text" + EARLIER;

  private static final Pattern OLD_TEXT_LINE =
      Pattern.compile(("(?m)^ " + OLD_TEXT + "\\b.*\\R?").replace(" ", "\\h*+"));

  private static final Pattern LINE =
      Pattern.compile(
          "(?m)^ # hitless: copy ([0-9a-f]{8}) of file ([0-9a-f]{16})\\b.*\\R?"
              .replace(" ", "\\h*+"));

  private CopyMark() {}

  /**
   * The mark comes last, so that lines keep their numbers.
   *
   * @param text the stored file of any version
   * @param latest the tenant's present file
   */
  public static String addTo(String text, String latest, int copy) {
    String age = areAlike(text, latest) ? "" : EARLIER;
    return without(text) + "\n" + FORM.formatted("%08x".formatted(copy), digest(latest), age);
  }

  /**
   * That stored file as the API shows it. With the present version as its base, it would otherwise
   * pass for one from which the later machines had been taken on purpose.
   */
  public static String addIfEarlier(String text, String latest) {
    return !areAlike(text, latest)
        ? "%s\n%s. Applying it keeps what edits have done.\n".formatted(without(text), OLD_TEXT)
        : text;
  }

  /** A stored file as others may read it. With its mark, their edits would pass for that copy's. */
  public static String takenFrom(String stored) {
    return OLD_TEXT_LINE.matcher(LINE.matcher(stored).replaceAll("")).replaceAll("");
  }

  /** Whether two texts are one file, though either may be a copy. */
  public static boolean areAlike(String one, String other) {
    return plain(one).equals(plain(other));
  }

  private static String plain(String text) {
    return without(text.replace("\r\n", "\n").replace('\r', '\n').replace('\u00a0', ' '));
  }

  /**
   * Whether the text is a copy, and the tenant has since been given a file that is no edit of that
   * same copy.
   */
  static boolean isOutdated(String text, String latest) {
    return in(text)
        .filter(mark -> !mark.group(2).equals(digest(latest)) && !areAlike(text, latest))
        .filter(mark -> in(latest).filter(last -> last.group(1).equals(mark.group(1))).isEmpty())
        .isPresent();
  }

  /** Whether the text is a copy of the tenant's present file, edited or not. */
  public static boolean isCurrent(String text, String latest) {
    return !isOfAnEarlierVersion(text)
        && in(text).filter(mark -> mark.group(2).equals(digest(latest))).isPresent();
  }

  /** Whether the text is a copy of a file that had been replaced or edited when it was read. */
  public static boolean isOfAnEarlierVersion(String text) {
    return OLD_TEXT_LINE.matcher(text).find()
        || in(text)
            .filter(mark -> mark.group().replace('\u00a0', ' ').contains(EARLIER))
            .isPresent();
  }

  private static Optional<MatchResult> in(String text) {
    return LINE.matcher(text).results().findFirst();
  }

  private static String without(String text) {
    return takenFrom(text).stripTrailing();
  }

  private static String digest(String text) {
    UUID hash = UUID.nameUUIDFromBytes(without(text).getBytes(UTF_8));
    return "%016x".formatted(hash.getLeastSignificantBits());
  }
}
