package dev.hitless.controller.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.access.Principal;
import dev.hitless.controller.access.Tokens;
import dev.hitless.controller.api.ProblemException;
import dev.hitless.controller.decider.Desk;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.api.TokenList;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.regex.Pattern;

/** Makes, lists and revokes tokens. */
final class TokenIssuer {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9.@_-]{0,62}");
  private static final Pattern TENANTS = Pattern.compile("\\*|[a-z0-9][a-z0-9-]{0,62}\\*?");
  private static final int MOST_TOKENS = 10_000;
  private static final int MOST_TENANTS = 1_000;

  /** For controllers whose clocks run at different rates. */
  private static final Duration CLOCK_ALLOWANCE = Duration.ofMillis(100);

  private final Desk desk;

  TokenIssuer(Desk desk) {
    this.desk = desk;
  }

  TokenInfo create(Principal caller, CreateTokenRequest request) {
    check(request);
    Map<String, TokenInfo> tokens = tokens();
    if (request.getName().equals(Principal.FIRST_ADMIN.name())
        || tokens.values().stream().anyMatch(token -> token.getName().equals(request.getName()))) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "there is a token " + request.getName() + " already. Revoke it, or use another name");
    }
    require(tokens.size() < MOST_TOKENS, "there are " + MOST_TOKENS + " tokens. Revoke some");
    String secret = Secrets.generate();
    TokenInfo token =
        TokenInfo.newBuilder()
            .setName(request.getName())
            .setRole(request.getRole())
            .addAllTenants(request.getTenantsList())
            .setCreatedBy(caller.name())
            .setCreated(Timestamps.now())
            .build();
    store(Setting.newBuilder().setKey(Tokens.keyOf(secret)).setValue(token.toByteString()));
    return token.toBuilder().setSecret(secret).build();
  }

  private static void check(CreateTokenRequest request) {
    require(NAME.matcher(request.getName()).matches(), "name must match " + NAME);
    require(
        request.getRole() != Role.ROLE_UNSPECIFIED && request.getRole() != Role.UNRECOGNIZED,
        "role must be VIEWER, OPERATOR or ADMIN");
    require(
        (request.getRole() == Role.OPERATOR) == (request.getTenantsCount() > 0),
        "an operator needs tenants, and the other roles take none");
    require(
        request.getTenantsCount() <= MOST_TENANTS,
        "a token may name " + MOST_TENANTS + " tenants at most. Use a prefix, such as acme-*");
    for (String tenants : request.getTenantsList()) {
      require(
          TENANTS.matcher(tenants).matches(),
          "\"%.80s\" is neither a tenant's name nor a prefix such as acme-*".formatted(tenants));
    }
  }

  TokenList list() {
    return TokenList.newBuilder()
        .addAllTokens(
            tokens().values().stream().sorted(Comparator.comparing(TokenInfo::getName)).toList())
        .build();
  }

  /**
   * Returns once no controller accepts the token. Two admins who race can make two tokens of one
   * name, so this ends all that have it.
   */
  TokenInfo revoke(String name) {
    require(
        !name.equals(Principal.FIRST_ADMIN.name()),
        "the first admin token is revoked by deleting admin.sha256 on every controller");
    Map<String, TokenInfo> named = tokens();
    named.values().removeIf(token -> !token.getName().equals(name));
    named.keySet().forEach(key -> store(Setting.newBuilder().setKey(key)));
    TokenInfo revoked =
        named.values().stream()
            .findFirst()
            .orElseThrow(
                () -> ProblemException.notFound("there is no token %.80s".formatted(name)));
    Desk.pause(Tokens.MAX_AGE.plus(CLOCK_ALLOWANCE));
    return revoked;
  }

  private Map<String, TokenInfo> tokens() {
    return Tokens.in(desk.read(Ledger::settings));
  }

  private void store(Setting.Builder setting) {
    CoreAnswers.administer(desk, AdminRecord.newBuilder().setSetting(setting));
  }

  private static void require(boolean condition, String complaint) {
    if (!condition) {
      throw ProblemException.invalid(complaint);
    }
  }
}
