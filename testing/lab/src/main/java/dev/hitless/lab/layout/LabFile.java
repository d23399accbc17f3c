package dev.hitless.lab.layout;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.hitless.client.ClientSettings;
import dev.hitless.client.HitlessClient;
import dev.hitless.lab.JsonFiles;
import dev.hitless.trust.PrivateFiles;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * {@code lab.json}: all that it takes to drive a lab from outside. A process on another host has no
 * pid here.
 */
public record LabFile(
    List<Controller> controllers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) List<Hub> hubs,
    List<Switch> switches,
    String ca,
    String token,
    String dataplane) {

  public record Controller(String name, @Nullable Long pid, String url) {}

  public record Hub(String name, @Nullable Long pid, String hall) {}

  /**
   * @param frames where to send and receive the frames of its edge ports
   * @param edgePorts only for Open vSwitch, where {@code frames} is a folder with a socket for each
   */
  public record Switch(
      String id,
      @Nullable Long pid,
      @Nullable Long agentPid,
      String openflow,
      String frames,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Integer> edgePorts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          String hall) {}

  public static LabFile read(Path file) {
    return JsonFiles.read(file, LabFile.class);
  }

  /** A new client of the lab's controllers, for the caller to close. */
  public HitlessClient client() {
    return client(token);
  }

  public HitlessClient client(String secret) {
    List<URI> urls = controllers.stream().map(one -> URI.create(one.url())).toList();
    return HitlessClient.connect(
        new ClientSettings(urls, Optional.of(Path.of(ca)), Optional.of(secret)));
  }

  public void write(Path file) {
    JsonFiles.write(file, this, PrivateFiles.FILE);
  }

  /** The folder may have been copied from a host where it had another path. */
  public LabFile foundIn(LabDir dir) {
    return Files.exists(Path.of(ca))
        ? this
        : new LabFile(controllers, hubs, switches, dir.ca().toString(), token, dataplane);
  }

  public LabFile withControllerPid(String name, long pid) {
    List<Controller> updated =
        controllers.stream()
            .map(one -> one.name().equals(name) ? new Controller(name, pid, one.url()) : one)
            .toList();
    return new LabFile(updated, hubs, switches, ca, token, dataplane);
  }
}
