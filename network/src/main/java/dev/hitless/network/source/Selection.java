package dev.hitless.network.source;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Prefix;
import java.util.LinkedHashSet;
import java.util.Set;

/** The addresses that one side of a rule names. Two that are written alike are the same object. */
public final class Selection {
  /** Endpoints by name, and prefixes, whichever endpoints have their addresses. */
  public record Members(Set<String> endpoints, Set<Prefix> prefixes) {
    static Members none() {
      return new Members(new LinkedHashSet<>(), new LinkedHashSet<>());
    }

    private boolean has(Endpoint holder, Prefix address) {
      return endpoints.contains(holder.name())
          || prefixes.stream().anyMatch(each -> each.contains(address));
    }
  }

  /** How it is written, which stays while machines come and go. */
  public enum Form {
    ANY,
    ONE_ENDPOINT_OR_PREFIX,
    SET
  }

  private final String text;
  private final Form form;
  private final Members included;
  private final Members excepted;

  Selection(String text, Form form, Members included, Members excepted) {
    this.text = text;
    this.form = form;
    this.included = included;
    this.excepted = excepted;
  }

  /** The same side, where it has those endpoints. */
  Selection among(Set<String> in, Set<String> except) {
    return new Selection(
        text, form, new Members(in, included.prefixes), new Members(except, excepted.prefixes));
  }

  public Form form() {
    return form;
  }

  public Members included() {
    return included;
  }

  public Members excepted() {
    return excepted;
  }

  public boolean namesPrefixes() {
    return !included.prefixes().isEmpty() || !excepted.prefixes().isEmpty();
  }

  /** For an address, and the endpoint that has it. */
  public boolean has(Endpoint holder, Prefix address) {
    return included.has(holder, address) && !excepted.has(holder, address);
  }

  @Override
  public String toString() {
    return text;
  }
}
