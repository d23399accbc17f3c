package dev.hitless.protocol;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** Reads the addresses of controllers as strictly as gRPC does when it dials them. */
public final class HostAndPort {
  /**
   * How long a controller or a client waits for TCP to connect to one of a name's addresses. gRPC
   * goes on to the next only then, and a dial that starts over begins with the first again.
   */
  public static final int MS_FOR_EACH_ADDRESS = 1_000;

  private static final int MAX_LENGTH = 260;
  private static final int MAX_PORT = 65_535;

  private HostAndPort() {}

  /** Doesn't look the host up. Throws IllegalArgumentException if the text is not HOST:PORT. */
  public static InetSocketAddress parse(String text) {
    try {
      URI uri = new URI("//" + text);
      String host = uri.getHost();
      int port = uri.getPort();
      if (text.length() <= MAX_LENGTH
          && port >= 0
          && port <= MAX_PORT
          && text.equals(host + ":" + port)) {
        return InetSocketAddress.createUnresolved(host.replaceAll("^\\[|]$", ""), port);
      }
      throw malformed(text);
    } catch (URISyntaxException _) {
      throw malformed(text);
    }
  }

  /** What gRPC is given to dial. That is a URI, in whose path the brackets of IPv6 are escaped. */
  public static String asGrpcTarget(String text) {
    return "dns:///" + URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(
        "'%.80s' is not HOST:PORT, such as c1.example.net:7102, 10.0.0.1:7102 or [fd00::1]:7102"
            .formatted(text));
  }
}
