package dev.hitless.controller.server.access;

import dev.hitless.controller.core.rollout.NamePatterns;
import dev.hitless.ledger.state.TenantNameRedactor;
import dev.hitless.wire.api.Role;
import java.util.List;
import java.util.Locale;

/**
 * The holder of a token.
 *
 * @param tenants of an operator: names, or prefixes that end in a star
 * @param tokenKey the ledger's setting that holds the token; empty if it is not in the ledger
 */
public record Principal(String name, Role role, List<String> tenants, String tokenKey) {
  public static final Principal NOBODY = new Principal("", Role.ROLE_UNSPECIFIED, List.of(), "");

  /** The holder of the token that was made with the certificates. */
  public static final Principal FIRST_ADMIN = new Principal("admin", Role.ADMIN, List.of(), "");

  public boolean isInLedger() {
    return !tokenKey.isEmpty();
  }

  /** Whether there is any tenant for which it may. */
  public boolean mayEver(Permission permission) {
    return may(permission, "") || (role == Role.OPERATOR && !permission.isForAdmins());
  }

  public boolean may(Permission permission, String tenant) {
    return switch (permission) {
      case NONE -> true;
      case READ -> role == Role.OPERATOR || seesAll();
      case READ_TENANT -> sees(tenant);
      case CHANGE_TENANT -> role == Role.ADMIN || operates(tenant);
      case CHANGE_OWN -> role == Role.ADMIN || role == Role.OPERATOR;
      case INSPECT, ADMINISTER -> role == Role.ADMIN;
    };
  }

  public boolean sees(String tenant) {
    return seesAll() || operates(tenant);
  }

  /** A refusal's text, without the names of tenants that it may not read. */
  public String view(String refusal) {
    return TenantNameRedactor.hidden(refusal, this::sees);
  }

  /** The names and prefixes of the tenants that it sees. */
  public List<String> visible() {
    return seesAll() ? List.of("*") : role == Role.OPERATOR ? tenants : List.of();
  }

  public boolean seesAll() {
    return role == Role.ADMIN || role == Role.VIEWER;
  }

  private boolean operates(String tenant) {
    return role == Role.OPERATOR && covers(tenants, tenant);
  }

  public static boolean covers(List<String> patterns, String tenant) {
    return patterns.stream().anyMatch(pattern -> NamePatterns.covers(pattern, tenant));
  }

  @Override
  public String toString() {
    return "the " + role.name().toLowerCase(Locale.ROOT) + " token " + name;
  }
}
