package dev.hitless.cli.admin;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.ListTokensRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RevokeTokenRequest;
import dev.hitless.wire.api.Role;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.api.TokenList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Make, list and revoke API tokens.",
    footer = {
      "  hitless token create wallboard --role viewer",
      "  hitless token create ana --role operator --tenant 'shop,test-*' > ana.token",
      "  hitless token list",
      "  hitless token revoke ana"
    })
public final class TokenCommand extends AdminCommand {
  enum Kind {
    VIEWER,
    OPERATOR,
    ADMIN
  }

  @Command(description = "Make a token, and print its secret this once.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Shown in histories and the audit trail.")
          String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "viewer, operator or admin.")
          Kind kind,
      @Option(
              names = "--tenant",
              split = ",",
              paramLabel = "TENANT",
              description = "What an operator may change: names, or prefixes that end in *.")
          @Nullable List<String> tenants,
      @Option(
              names = "--port",
              split = ",",
              paramLabel = "SWITCH:PORTS[:VLANS]",
              description =
                  "Where an operator may add attachments, such as leaf-1:3, rack7-*:1-24 or leaf-2:interface=shop-*. Default: anywhere but at other tenants' machines.")
          @Nullable List<String> ports) {
    var request =
        CreateTokenRequest.newBuilder()
            .setName(name)
            .setRole(Role.valueOf(kind.name()))
            .addAllTenants(tenants == null ? List.of() : tenants)
            .addAllPorts(ports == null ? List.of() : ports);
    TokenInfo token = change(OperatorGrpc.getCreateTokenMethod(), request.build());
    print(token, token::getSecret);
  }

  @Command(description = "List the tokens, without their secrets.")
  void list() {
    TokenList tokens =
        session().call(OperatorGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
    print(
        tokens,
        () ->
            Table.of(
                "NAME ROLE CREATED BY TENANTS PORTS",
                tokens.getTokensList(),
                token ->
                    List.of(
                        token.getName(),
                        token.getRole().name().toLowerCase(Locale.ROOT),
                        token.hasCreated() ? Phrases.time(token.getCreated()) : "",
                        token.getCreatedBy(),
                        String.join(",", token.getTenantsList()),
                        String.join(",", token.getPortsList()))));
  }

  @Command(description = "End a token, on every controller.")
  void revoke(@Parameters(paramLabel = "NAME") String name) {
    var request = RevokeTokenRequest.newBuilder().setName(name);
    print(
        change(OperatorGrpc.getRevokeTokenMethod(), request.build()),
        () -> "The token " + name + " is revoked.");
  }
}
