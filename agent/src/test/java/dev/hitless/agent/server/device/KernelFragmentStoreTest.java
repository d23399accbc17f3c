package dev.hitless.agent.server.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelFragmentStoreTest {
  @Test
  void aSettingThatGivesMoreRoomStaysAndAMissingOneStopsNothing(@TempDir Path settings)
      throws IOException {
    Path ipv4 = Files.createDirectory(settings.resolve("ipv4"));
    Path size = Files.writeString(ipv4.resolve("ipfrag_high_thresh"), "4294967296\n");
    Path time = Files.writeString(ipv4.resolve("ipfrag_time"), "30\n");

    new KernelFragmentStore(settings).widen();

    assertThat(size).hasContent("4294967296");
    assertThat(time).hasContent("5");
  }
}
