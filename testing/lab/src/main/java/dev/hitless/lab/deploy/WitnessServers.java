package dev.hitless.lab.deploy;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.SwitchGroup;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Brings the agents' logs from their hosts to the driver. Each host of switches serves that one
 * folder, read-only, with the JDK's own file server.
 */
public final class WitnessServers {
  private static final Pattern LISTED = Pattern.compile("href=\"([\\w-]+)\"");
  private static final int TIMEOUT_MS = 30_000;
  private static final int MAX_ATTEMPTS = 10;

  private WitnessServers() {}

  static void start(Site site, String host) {
    Integer port = portsOf(site.layout()).get(host);
    if (port != null) {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      String folder = site.dir().witnesses().toString();
      var command = new ArrayList<>(List.of(java, "-Xmx32m", "-m", "jdk.httpserver", "-o", "none"));
      command.addAll(List.of("-b", host, "-p", port.toString(), "-d", folder));
      site.supervisor().start("witness-server", command);
    }
  }

  /** Returns a folder with the logs of all hosts that answer. */
  public static Path collect(LabDir dir) {
    Map<String, Integer> ports =
        Files.exists(dir.layoutFile())
            ? portsOf(JsonFiles.read(dir.layoutFile(), Layout.class))
            : Map.of();
    if (ports.isEmpty()) {
      return dir.witnesses();
    }
    Path all = dir.witnesses().resolveSibling("witness-of-all-hosts");
    Folders.delete(all);
    Parallel.forEach(
        List.copyOf(ports.entrySet()),
        Parallel.CORES,
        server -> {
          try {
            download(server.getKey(), server.getValue(), Files.createDirectories(all));
          } catch (IOException e) {
            Progress.say("Can't fetch the agents' logs from " + server.getKey() + ": " + e);
          }
        });
    return all;
  }

  /** All of a host's logs or none, so that no switch seems witnessed by a part of them. */
  private static void download(String host, int port, Path into) throws IOException {
    URI root = URI.create("http://" + host + ":" + port + "/");
    String listing = new String(get(root), StandardCharsets.UTF_8);
    var logs = new TreeMap<String, byte[]>();
    for (String name : LISTED.matcher(listing).results().map(link -> link.group(1)).toList()) {
      logs.put(name, getGrowing(root.resolve(name)));
    }
    for (var log : logs.entrySet()) {
      Files.write(into.resolve(host + "-" + log.getKey()), log.getValue());
    }
  }

  /** The server breaks off if the file grows while it is being sent. */
  private static byte[] getGrowing(URI address) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return get(address);
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS || e instanceof SocketTimeoutException) {
          throw e;
        }
      }
    }
  }

  private static byte[] get(URI address) throws IOException {
    URLConnection connection = address.toURL().openConnection();
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try (InputStream body = connection.getInputStream()) {
      return body.readAllBytes();
    }
  }

  /** By host: the port after those of its switches and hubs. A lab on one machine has none. */
  static Map<String, Integer> portsOf(Layout layout) {
    var ports = new TreeMap<String, Integer>();
    for (SwitchGroup group : layout.groups()) {
      if (group.port() != 0) {
        ports.merge(group.host(), group.port() + group.switches().size() + 1, Math::max);
      }
    }
    layout
        .hubs()
        .forEach(
            hub -> ports.computeIfPresent(hub.host(), (_, port) -> Math.max(port, hub.port() + 1)));
    return ports;
  }
}
