package dev.hitless.ledger.state;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * How a refusal names the tenant that has an attachment. A refusal is recorded once and read by
 * many tokens, and the first release recorded only its text, so the name is taken out for each.
 */
public final class TenantNameRedactor {
  public static final String OWNED = " belongs to tenant ";
  static final String LIVE = " is still used by a live version of tenant ";
  static final String RESERVED = " is kept for a rollback of tenant ";

  private static final String TENANT = "tenant ";
  private static final Pattern NAMED =
      Pattern.compile("(%s|%s|%s)([a-z0-9-]+)".formatted(OWNED, LIVE, RESERVED));

  private TenantNameRedactor() {}

  /** The text for a reader who may know only of some tenants. */
  public static String hidden(String text, Predicate<String> maySee) {
    return NAMED
        .matcher(text)
        .replaceAll(
            found ->
                maySee.test(found.group(2))
                    ? found.group()
                    : found.group(1).replace(TENANT, "another tenant"));
  }
}
