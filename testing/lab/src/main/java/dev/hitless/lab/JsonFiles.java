package dev.hitless.lab;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;

/** Records to and from JSON files. Outside tools may add fields, so unknown ones are ignored. */
public final class JsonFiles {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .build();

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      return MAPPER.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new LabException("can't read " + file, e);
    }
  }

  public static void writeLines(Path file, Iterable<?> values) {
    try (var lines = MAPPER.writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
      lines.writeAll(values);
    } catch (IOException e) {
      throw new LabException("can't write " + file, e);
    }
  }

  /** A reader sees the old content or the new, never a part. */
  public static void write(Path file, Object value, FileAttribute<?>... attributes) {
    try {
      Path absolute = file.toAbsolutePath();
      Files.createDirectories(absolute.getParent());
      Path draft = absolute.resolveSibling("." + absolute.getFileName() + ".draft");
      Files.deleteIfExists(draft);
      Files.writeString(
          Files.createFile(draft, attributes),
          MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
      Files.move(draft, absolute, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new LabException("can't write " + file, e);
    }
  }
}
