package dev.hitless.cli.adopt;

import static java.util.stream.Collectors.joining;

import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.wire.api.ListTenantsRequest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The tenants that a command line names, where a star stands for anything. */
record TenantNames(List<String> words) {
  Predicate<String> matcher() {
    Set<String> plain = Set.copyOf(words);
    return words.stream()
        .filter(word -> word.contains("*"))
        .map(TenantNames::pattern)
        .reduce(plain::contains, Predicate::or);
  }

  /** Refuses a word that names none of the cluster's. */
  List<String> resolve(ClusterSession session) {
    var names = new TreeSet<String>();
    for (String word : words) {
      List<String> found =
          word.contains("*")
              ? startingWith(session, word.substring(0, word.indexOf('*'))).stream()
                  .filter(pattern(word))
                  .toList()
              : ClusterSession.ifFound(() -> session.summary(word, null).getTenant()).stream()
                  .toList();
      if (found.isEmpty()) {
        throw new CommandFailure(
            Exit.REFUSED, "not found: there is no tenant " + word + ". Apply its policy first");
      }
      names.addAll(found);
    }
    return List.copyOf(names);
  }

  static List<String> startingWith(ClusterSession session, String prefix) {
    return session.tenantNames(ListTenantsRequest.newBuilder().setPrefix(prefix));
  }

  private static Predicate<String> pattern(String word) {
    return Pattern.compile(
            Stream.of(word.split("\\*+", -1)).map(Pattern::quote).collect(joining(".*")))
        .asMatchPredicate();
  }
}
