package dev.hitless.controller.server.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.core.rollout.TokenPorts;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.access.Tokens;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.Receipts;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RevokeTokenRequest;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.api.TokenList;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes, lists and revokes tokens. */
final class TokenIssuer {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9.@_-]{0,62}");
  private static final Pattern TENANTS = Pattern.compile("\\*|[a-z0-9][a-z0-9-]{0,62}\\*?");
  private static final int MAX_TOKENS = 10_000;
  private static final int MAX_TENANTS = 1_000;
  private static final int MAX_PORT_ENTRIES = 1_000;

  /** At agents of earlier releases, more would push out those that were revoked for a reason. */
  private static final int MAX_RECEIPTS_AT_ONCE = Receipts.PAGE / 4;

  /** For controllers whose clocks run at different rates. */
  private static final Duration CLOCK_ALLOWANCE = Duration.ofMillis(100);

  /** Followed by a token's key: the token, from before its revocation until that has a receipt. */
  private static final String OWED = "owed-receipt/";

  private final CoreQueries coreQueries;
  private final ReceiptPublisher receipts;

  TokenIssuer(ServiceContext parts) {
    coreQueries = parts.coreQueries();
    receipts = new ReceiptPublisher(parts);
  }

  TokenInfo create(AdminCall call, CreateTokenRequest request) {
    Supplier<String> secret = call.secret();
    TokenInfo token = call.once(TokenInfo.parser(), () -> tryToCreate(call, request, secret.get()));
    return token.toBuilder().setSecret(secret.get()).build();
  }

  private TokenInfo tryToCreate(AdminCall call, CreateTokenRequest request, String secret) {
    check(request);
    require(
        request.getPortsCount() == 0 || coreQueries.read(ledger -> ledger.has(Feature.TOKEN_PORTS)),
        "ports need format level " + Feature.TOKEN_PORTS.since() + ". Raise the level first");
    require(
        request.getPortsList().stream()
                .map(TokenPorts::parse)
                .noneMatch(TokenPorts::namesInterfaces)
            || coreQueries.read(ledger -> ledger.has(Feature.TOKEN_INTERFACES)),
        "a token names interfaces from format level %d on. Raise the level first"
            .formatted(Feature.TOKEN_INTERFACES.since()));
    if (!call.caller().equals(Principal.FIRST_ADMIN)
        && coreQueries.read(ledger -> ledger.quarantines().isHeld())) {
      throw new ProblemException(
          Problem.Reason.FORBIDDEN,
          "while the cluster is held only the first admin token may make tokens, since a restore"
              + " might miss them");
    }
    Map<String, TokenInfo> tokens = tokens();
    if (request.getName().equals(Principal.FIRST_ADMIN.name())
        || tokens.values().stream().anyMatch(token -> token.getName().equals(request.getName()))) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "there is a token " + request.getName() + " already. Revoke it, or use another name");
    }
    require(tokens.size() < MAX_TOKENS, "there are " + MAX_TOKENS + " tokens. Revoke some");
    TokenInfo token =
        TokenInfo.newBuilder()
            .setName(request.getName())
            .setRole(request.getRole())
            .addAllTenants(request.getTenantsList())
            .addAllPorts(request.getPortsList())
            .setCreatedBy(call.caller().name())
            .setCreated(Timestamps.now())
            .build();
    return call.make(
        storing(
            Setting.newBuilder()
                .setKey(Tokens.keyOf(secret))
                .setValue(token.toByteString())
                .setMakerKey(call.caller().tokenKey())),
        token);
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
        request.getTenantsCount() <= MAX_TENANTS,
        "a token may name " + MAX_TENANTS + " tenants at most. Use a prefix, such as acme-*");
    require(
        request.getPortsCount() == 0 || request.getRole() == Role.OPERATOR,
        "only an operator takes ports");
    require(
        request.getPortsCount() <= MAX_PORT_ENTRIES,
        "a token may have "
            + MAX_PORT_ENTRIES
            + " entries of ports at most. Use ranges, such as rack7-*:1-24");
    request.getPortsList().forEach(TokenPorts::parse);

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

  /** Returns once no controller accepts the token, and an agent has the receipt. */
  TokenInfo revoke(AdminCall call, RevokeTokenRequest request) {
    TokenInfo revoked = call.once(TokenInfo.parser(), () -> tryToRevoke(call, request.getName()));
    Map<String, TokenInfo> owed = owedReceipts(request.getName());
    Stream.concat(Stream.of(revoked), owed.values().stream())
        .distinct()
        .forEach(token -> receipts.handOut(receiptOf(token)));
    strike(owed.keySet());
    CoreQueries.pause(Tokens.MAX_AGE.plus(CLOCK_ALLOWANCE));
    return revoked;
  }

  /** Before a restore revokes these, so that whoever finishes it can offer their receipts. */
  void oweReceipts(AdminCall call, Set<String> keys) {
    Map<String, TokenInfo> line = tokens();
    line.keySet().retainAll(keys);
    owedReceipts().forEach((note, token) -> line.put(note.substring(OWED.length()), token));
    Map<String, TokenInfo> first = new TreeMap<>(firstInLine(line));
    first.keySet().retainAll(keys);
    note(call, first);
  }

  /**
   * Not before the ledger is accepted, or each attempt that fails would push out older receipts.
   * What no agent has stored stays owed.
   */
  void offerOwedReceipts() {
    try {
      if (coreQueries.read(
          ledger -> ledger.quarantines().isHeld() && !ledger.quarantines().isRestoring())) {
        return;
      }
      Map<String, TokenInfo> owed = firstInLine(owedReceipts());
      if (receipts.offer(owed.values().stream().map(TokenIssuer::receiptOf).toList())) {
        strike(owed.keySet());
      }
    } catch (ProblemException _) {
      // The revocations hold all the same.
    }
  }

  /** For revocations whose callers found no agent, and haven't come back. */
  Set<String> offerIfStillOwed(Set<String> owedBefore) {
    return receipts.followOwed(OWED, owedBefore, _ -> offerOwedReceipts());
  }

  private static Map<String, TokenInfo> firstInLine(Map<String, TokenInfo> tokens) {
    return new TreeMap<>(tokens)
        .entrySet().stream()
            .sorted(Comparator.comparing(token -> token.getValue().getRole() != Role.ADMIN))
            .limit(MAX_RECEIPTS_AT_ONCE)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private void note(AdminCall call, Map<String, TokenInfo> tokens) {

    tokens.forEach(
        (key, token) ->
            call.makePart(
                storing(Setting.newBuilder().setKey(OWED + key).setValue(token.toByteString()))));
  }

  private void strike(Set<String> notes) {
    notes.forEach(
        key -> CoreAnswers.administer(coreQueries, storing(Setting.newBuilder().setKey(key))));
  }

  private static Receipt.Builder receiptOf(TokenInfo token) {
    return Receipt.newBuilder().setToken(subjectOf(token));
  }

  /** False if the ledger doesn't have the receipt's token. */
  boolean revokeAgain(Receipt receipt) {
    Map<String, TokenInfo> named = tokens();
    named.values().removeIf(token -> !subjectOf(token).equals(receipt.getToken()));
    named.keySet().forEach(key -> CoreAnswers.administer(coreQueries, revoking(key)));
    return !named.isEmpty();
  }

  /** The name alone may have been given to another token since. */
  private static String subjectOf(TokenInfo token) {
    return token.getName() + " of " + Timestamps.toString(token.getCreated());
  }

  /** Two admins who race can make two tokens of one name, so this ends all that have it. */
  private TokenInfo tryToRevoke(AdminCall call, String name) {
    require(
        !name.equals(Principal.FIRST_ADMIN.name()),
        "the first admin token is revoked by deleting admin.sha256 on every controller");
    var named = new TreeMap<>(tokens());
    named.values().removeIf(token -> !token.getName().equals(name));
    if (named.isEmpty()) {
      return owedReceipts(name).values().stream()
          .findFirst()
          .orElseThrow(() -> ProblemException.notFound("there is no token %.80s".formatted(name)));
    }
    note(call, named);
    Map.Entry<String, TokenInfo> last = named.pollLastEntry();
    named.keySet().forEach(key -> call.makePart(revoking(key)));
    return call.make(revoking(last.getKey()), last.getValue());
  }

  private Map<String, TokenInfo> owedReceipts(String name) {
    Map<String, TokenInfo> owed = owedReceipts();
    owed.values().removeIf(token -> !token.getName().equals(name));
    return owed;
  }

  /** The notes of the tokens that are revoked, and may have no receipt. */
  private Map<String, TokenInfo> owedReceipts() {
    SortedMap<String, ByteString> settings = coreQueries.read(Ledger::settings);
    Map<String, TokenInfo> owed = Tokens.under(OWED, settings);
    owed.keySet().removeIf(key -> settings.containsKey(key.substring(OWED.length())));
    return owed;
  }

  private Map<String, TokenInfo> tokens() {
    return Tokens.in(coreQueries.read(Ledger::settings));
  }

  private static AdminRecord.Builder revoking(String key) {
    return storing(Setting.newBuilder().setKey(key).setRevokes(true));
  }

  private static AdminRecord.Builder storing(Setting.Builder setting) {
    return AdminRecord.newBuilder().setSetting(setting);
  }

  private static void require(boolean condition, String complaint) {
    if (!condition) {
      throw ProblemException.invalid(complaint);
    }
  }
}
