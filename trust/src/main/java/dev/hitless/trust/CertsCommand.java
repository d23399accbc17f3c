package dev.hitless.trust;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "certs",
    mixinStandardHelpOptions = true,
    description = {
      "Make or renew certificates.",
      "The first run in a folder also makes the authority and the admin token."
    },
    footer = {
      "%nExample:",
      "  hitless certs --dir pki --controller c1,c2,c3 --host ctl.example.net --agent leaf-1,leaf-2"
    })
public final class CertsCommand implements Callable<Integer> {
  private static final int MAX_DAYS = 36_500;

  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, description = "The certificate folder.")
  private Path folder;

  @Option(names = "--controller", split = ",", paramLabel = "NAME", description = "Controllers.")
  private List<String> controllers = new ArrayList<>();

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "HOST",
      description =
          "Names or addresses, besides loopback, by which clients reach them. If left out, each keeps those that it has.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--agent", split = ",", paramLabel = "SWITCH", description = "Switches' agents.")
  private List<String> agents = new ArrayList<>();

  @Option(names = "--hub", split = ",", paramLabel = "NAME", description = "Hubs, with --hall.")
  private List<String> hubs = new ArrayList<>();

  @Option(names = "--hall", paramLabel = "HALL", description = "The hall that those hubs serve.")
  private String hall = "";

  @Option(names = "--days", description = "How long they last (default: ${DEFAULT-VALUE}).")
  private int days = Authority.DEFAULT_DAYS;

  @Option(names = "--new-admin-token", description = "Replace the admin token.")
  private boolean newAdminToken;

  @Override
  public Integer call() {
    try {
      issue();
      return 0;
    } catch (TrustException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("error: " + e.getMessage());
      return 1;
    }
  }

  /** Their files are about to be overwritten, and with them the way to find these out. */
  private List<String> serialsOfExisting() {
    var lines = new ArrayList<String>();
    for (String name :
        Stream.of(controllers, agents, hubs).flatMap(List::stream).distinct().toList()) {
      Path file = PemFiles.certificateFile(folder, name);
      if (Files.exists(file)) {
        lines.add("  " + SerialNumber.read(file) + "  the former certificate of " + name);
      }
    }
    return lines;
  }

  private void issueController(Authority authority, String name, boolean isOneOfSeveral) {
    List<String> before = authority.hostsOf(name);
    authority.issueController(name, hosts.isEmpty() ? before : hosts, isOneOfSeveral);
    List<String> after = authority.hostsOf(name);
    List<String> dropped = before.stream().filter(host -> !after.contains(host)).toList();
    if (!dropped.isEmpty()) {
      spec.commandLine()
          .getOut()
          .printf(
              "The new certificate of %s is no longer good for %s.%n",
              name, String.join(", ", dropped));
    }
  }

  private void issue() {
    if (days < 1 || days > MAX_DAYS) {
      throw new IllegalArgumentException("--days must be from 1 to " + MAX_DAYS);
    }
    if (hubs.isEmpty() != hall.isEmpty()) {
      throw new IllegalArgumentException("--hub and --hall go together");
    }
    boolean founded = !Files.exists(Authority.certificateFile(folder));
    Authority authority = Authority.in(folder, Duration.ofDays(days));
    // Before any key is overwritten, since a failure prints no former serial number.
    controllers.forEach(name -> authority.requireOwnName(Identity.controller(name)));
    agents.forEach(name -> authority.requireOwnName(Identity.agent(name)));
    hubs.forEach(name -> authority.requireOwnName(Identity.hub(name, hall)));
    if (hubs.stream().anyMatch(name -> controllers.contains(name) || agents.contains(name))) {
      throw new IllegalArgumentException("a hub can't have the name of a controller or an agent");
    }
    if (controllers.stream().anyMatch(agents::contains)) {
      throw new IllegalArgumentException("a controller and an agent can't have the same name");
    }
    List<String> replaced = serialsOfExisting();
    boolean areSeveral = !controllers.isEmpty() && authority.hasSeveralControllersWith(controllers);
    controllers.forEach(name -> issueController(authority, name, areSeveral));
    authority.issueAgents(agents);
    hubs.forEach(name -> authority.issueHub(name, hall));
    if (newAdminToken) {
      AdminToken.create(folder);
    }
    var out = spec.commandLine().getOut();
    out.printf(
        "Issued certificates in %s: %d for controllers, %d for agents%s.%n",
        folder,
        controllers.size(),
        agents.size(),
        hubs.isEmpty() ? "" : ", " + hubs.size() + " for hubs");
    if (!replaced.isEmpty()) {
      out.println(
          "These stay valid until they expire, or until hitless certificate revoke SERIAL:");
      replaced.forEach(out::println);
    }
    if (founded || newAdminToken) {
      out.println("The admin token is in " + AdminToken.secretFile(folder) + ".");
      out.println(
          "Each host needs ca.pem and its own .pem and .key; controllers admin.sha256 too.");
      out.println("Keep ca.key and admin.token off those hosts.");
    }
  }
}
