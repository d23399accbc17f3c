package dev.hitless.ledger.raft;

import dev.hitless.trust.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How one member is started. The same settings serve a first start and any later one.
 *
 * @param members this member and the others. On an empty disk they are the founding voters; later
 *     the log says who the members are. A member listed here is dialled at this address, unless the
 *     log has it as added later: see {@link Member#addedAt}
 * @param joining this member is no founder, and waits to be added to a running cluster
 * @param tls without it, anybody who reaches the port can write to the log
 */
public record LogSettings(
    String name,
    Path directory,
    InetSocketAddress listen,
    List<Member> members,
    boolean joining,
    Optional<Credentials> tls,
    LogTuning tuning) {

  public LogSettings {
    directory = directory.toAbsolutePath();
    members = List.copyOf(members);
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("the members " + names + " don't include " + name);
    }
    if (names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException("a name appears twice among the members " + names);
    }
    if (joining && names.size() == 1) {
      throw new IllegalArgumentException(name + " can't join without knowing another member");
    }
  }

  Member self() {
    return members.stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
  }
}
