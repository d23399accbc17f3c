package dev.hitless.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A page of the documents, as what its reader would copy from it. */
record Guide(String text) {
  private static final Pattern BLOCK = Pattern.compile("(?s)```\\w*\n(.*?)```");
  private static final Pattern COMMAND =
      Pattern.compile("(?:^|[|&]) *(?:\\./)?hitless ([a-z](?:'[^']*'|[^|&>#])*)");
  private static final Pattern WORD = Pattern.compile("'[^']*'|\\S+");

  static Guide at(Path page) throws IOException {
    return new Guide(Files.readString(page));
  }

  List<String> blocks() {
    return BLOCK.matcher(text.replace("\\\n", "")).results().map(block -> block.group(1)).toList();
  }

  /** The arguments of each {@code hitless} command on a line of shell. */
  static List<List<String>> commandsIn(String line) {
    return COMMAND.matcher(line).results().map(command -> words(command.group(1))).toList();
  }

  private static List<String> words(String arguments) {
    return WORD.matcher(arguments).results().map(word -> word.group().replace("'", "")).toList();
  }
}
