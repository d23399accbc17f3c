package dev.hitless.simulation.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One planted bug, as replacements in the sources. White space is ignored, so that a patch outlives
 * reformatting; and each old text must occur exactly once, so that it doesn't outlive its meaning.
 *
 * <pre>
 * # What the bug is.
 * seeds 200
 * file controller/src/main/java/dev/hitless/controller/core/rollout/Rollout.java
 * - the old text
 * + the new text
 * </pre>
 *
 * @param text the whole file, whose lines such as {@code seeds} say what must catch the bug
 */
public record Patch(String name, String text, List<Replacement> replacements) {
  static final String SUFFIX = ".bug";

  private static final Pattern REPLACEMENT =
      Pattern.compile("^file (.+)\n((?:-.*\n)+)((?:\\+.*\n)*)", Pattern.MULTILINE);

  public record Replacement(String file, String before, String after) {}

  public static Patch read(Path file) throws IOException {
    return parse(file.getFileName().toString().replace(SUFFIX, ""), Files.readString(file));
  }

  static Patch parse(String name, String text) {
    var replacements = new ArrayList<Replacement>();
    for (MatchResult each : REPLACEMENT.matcher(text).results().toList()) {
      replacements.add(
          new Replacement(each.group(1), unmarked(each.group(2)), unmarked(each.group(3))));
    }
    if (replacements.isEmpty()) {
      throw new IllegalArgumentException(name + " needs a replacement");
    } else if (REPLACEMENT
        .matcher(text)
        .replaceAll("")
        .lines()
        .anyMatch(line -> line.matches("[-+].*"))) {
      throw new IllegalArgumentException(name + " needs a line of file before each replacement");
    }
    return new Patch(name, text, replacements);
  }

  /** The rest of the line that begins with this word. */
  public String setting(String word) {
    return find(word)
        .orElseThrow(() -> new IllegalArgumentException(name + " needs a line of " + word));
  }

  /** The options that narrow each seed to the trial, and the finale, that can show the bug. */
  List<String> options() {
    return Stream.of("trial", "finale")
        .flatMap(word -> find(word).map(kind -> "--" + word + "=" + kind).stream())
        .toList();
  }

  private Optional<String> find(String word) {
    return text.lines()
        .filter(line -> line.startsWith(word + " "))
        .map(line -> line.substring(word.length() + 1))
        .findFirst();
  }

  /** Within how many the simulation must catch it. */
  int seeds() {
    return Integer.parseInt(setting("seeds"));
  }

  private static String unmarked(String lines) {
    return lines.lines().map(line -> line.substring(1)).collect(Collectors.joining("\n"));
  }

  /** The patched text of each file that it touches. */
  public Map<Path, String> applyIn(Path root) throws IOException {
    var patched = new LinkedHashMap<Path, String>();
    for (Replacement replacement : replacements) {
      Path file = root.resolve(replacement.file());
      String source = patched.containsKey(file) ? patched.get(file) : Files.readString(file);
      List<MatchResult> found = loosely(replacement.before()).matcher(source).results().toList();
      if (found.size() != 1) {
        throw new IllegalArgumentException(
            "%s no longer applies: %s has this %d times. Plant the same bug in the code as it is now:%n%s"
                .formatted(name, replacement.file(), found.size(), replacement.before()));
      }
      MatchResult place = found.getFirst();
      patched.put(
          file,
          source.substring(0, place.start()) + replacement.after() + source.substring(place.end()));
    }
    return patched;
  }

  private static Pattern loosely(String text) {
    return Pattern.compile(
        text.replaceAll("\\s", "")
            .chars()
            .mapToObj(each -> Pattern.quote(Character.toString(each)))
            .collect(Collectors.joining("\\s*")));
  }
}
