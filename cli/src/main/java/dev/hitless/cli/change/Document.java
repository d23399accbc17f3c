package dev.hitless.cli.change;

import static java.util.regex.Pattern.CASE_INSENSITIVE;

import dev.hitless.cli.session.CommandFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A file that is given to plan or apply, or one of the YAML documents in it.
 *
 * @param linesBefore in its file
 */
record Document(Path file, int linesBefore, String text) {
  private static final Pattern MARKER = Pattern.compile("(?m)^(?=---(?:\\s|\\z))");
  private static final Pattern CONTENT = Pattern.compile("(?m)^(?:---|\\.\\.\\.)?+\\h*+[^#%\\s]");
  private static final Pattern TAKEN_FROM_FOLDERS =
      Pattern.compile("\\.(ya?ml|json)\\z", CASE_INSENSITIVE);

  /** The path itself, or the YAML and JSON files under a folder that are not hidden, by name. */
  static List<Path> filesAt(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> files =
          all.filter(each -> TAKEN_FROM_FOLDERS.matcher(each.toString()).find())
              .filter(
                  each -> !("/" + path.relativize(each)).contains("/.") && !Files.isDirectory(each))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw CommandFailure.notSent(path + " has no file that ends in .yaml, .yml or .json");
      }
      return files;
    } catch (IOException | UncheckedIOException e) {
      throw CommandFailure.notSent("can't read " + path + ": " + e);
    }
  }

  /** In YAML, three dashes at the start of a line begin a document wherever they stand. */
  List<Document> split() {
    var documents = new ArrayList<Document>();
    int lines = linesBefore;
    for (String part : MARKER.splitAsStream(text).toList()) {
      if (CONTENT.matcher(part).find()) {
        documents.add(new Document(file, lines, part));
      }
      lines += (int) part.lines().count();
    }
    return documents.size() > 1 ? documents : List.of(this);
  }

  /** Turns the lines of this document that a message names into those of its file. */
  String locate(String message) {
    return linesBefore == 0
        ? message
        : Pattern.compile(
                "(?<=%s:|\\bline )[0-9]{1,9}\\b"
                    .formatted(Pattern.quote(String.valueOf(file.getFileName()))))
            .matcher(message)
            .replaceAll(line -> String.valueOf(linesBefore + Long.parseLong(line.group())));
  }

  @Override
  public String toString() {
    return linesBefore == 0 ? file.toString() : file + ":" + (linesBefore + 1);
  }
}
