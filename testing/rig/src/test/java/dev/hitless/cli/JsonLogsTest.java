package dev.hitless.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;

class JsonLogsTest {
  @Test
  void eachEntryAtTheChosenLevelIsOneLineOfJson() throws Exception {
    var context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    context.putProperty("HITLESS_LOG_FORMAT", "json");
    context.putProperty("HITLESS_LOG", "WARN");
    var configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(requireNonNull(Hitless.class.getResource("/logback.xml")));
    var written = new ByteArrayOutputStream();
    var stderr =
        (OutputStreamAppender<ILoggingEvent>)
            context.getLogger(Logger.ROOT_LOGGER_NAME).getAppender("stderr");
    stderr.setOutputStream(written);

    context.getLogger("controller.c1").info("all is well");
    context.getLogger("controller.c1").warn("{} is \"silent\"\nagain", "leaf-1");

    assertThat(written.toString(UTF_8)).hasLineCount(1);
    JsonNode entry = JsonFiles.MAPPER.readTree(written.toByteArray());
    assertThat(entry.path("formattedMessage").asText()).isEqualTo("leaf-1 is \"silent\"\nagain");
  }
}
