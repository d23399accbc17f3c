package dev.hitless.client;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How to reach a cluster.
 *
 * @param controllers each as https://HOST:PORT, or http://HOST:PORT for one without TLS
 * @param authority the certificate to trust, in PEM; the system's authorities if empty
 * @param token white space around it is left out, such as the line break that ends its file
 */
public record ClientSettings(
    List<URI> controllers, Optional<Path> authority, Optional<String> token) {
  public ClientSettings {
    controllers = List.copyOf(controllers);
    token = token.map(String::strip);
    // gRPC would drop any other text from the call, and write it to the program's log.
    if (token.filter(text -> !text.matches("\\p{Graph}+")).isPresent()) {
      throw new IllegalArgumentException("that is not a token: it must be one word on one line");
    }
    if (controllers.isEmpty()) {
      throw new IllegalArgumentException("give at least one controller's address");
    }
    for (URI each : controllers) {
      boolean known = "https".equals(each.getScheme()) || "http".equals(each.getScheme());
      if (!known || each.getHost() == null || each.getPort() < 0 || each.getPort() > 65_535) {
        throw new IllegalArgumentException(
            each + " is not a controller's address, such as https://c1.example.net:7101");
      }
    }
  }

  @Override
  public String toString() {
    return "the controllers at " + controllers;
  }
}
