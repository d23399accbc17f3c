package dev.hitless.cli.session;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time such as 500ms, 30s, 10m or 2h. */
public final class Milliseconds implements ITypeConverter<Integer> {
  private static final Pattern TIME = Pattern.compile("([1-9][0-9]{0,8})(ms|s|m|h|d)");
  private static final Map<String, Long> UNITS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  @Override
  public Integer convert(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      throw new TypeConversionException(text + " is not a time such as 30s, 10m or 2h");
    }
    long milliseconds = Long.parseLong(time.group(1)) * UNITS.getOrDefault(time.group(2), 1L);
    if (milliseconds > Integer.MAX_VALUE) {
      throw new TypeConversionException(text + " is too long: 24 days is the most");
    }
    return (int) milliseconds;
  }
}
