package dev.hitless.ledger.state;

import dev.hitless.protocol.FormatLevel;

/**
 * The rules of the ledger that releases up to 0.6.0 added, each with the format level that brought
 * it. All are on wherever this build commits. They are kept for the records of lower levels, which
 * a log can hold even after a raise. Those must replay to the very state that their authors had, or
 * the switches' marks would look like a lost history. So nothing here ever changes.
 */
enum EarlierRules {
  /**
   * Tenant numbers are drawn at random, versions and revisions skip once a switch shows lost
   * commits, and a restore can do without links that are gone.
   */
  SAFE_RESTORE(FormatLevel.SECOND_RELEASE),

  /** Each replica holds the cluster after a forced start, before any other record applies. */
  AUTOMATIC_HOLD(FormatLevel.SECOND_RELEASE),

  /** The ledger itself keeps the table space and links that an automatic rollback needs. */
  ROLLBACK_RESERVATIONS(FormatLevel.SECOND_RELEASE),

  /** The ledger counts what each operator's token uses. */
  TOKEN_BOUNDS(FormatLevel.SECOND_RELEASE),

  /** A revocation leaves its mark on every switch, and a receipt with the agents. */
  REVOCATION_RECEIPTS(FormatLevel.SECOND_RELEASE),

  /** That a commit is in force is recorded before it is said. */
  RECORDED_IN_FORCE(FormatLevel.SECOND_RELEASE),

  /** A confirm window is timed from the tenant's record after the commit. */
  LATE_CONFIRM_WINDOW(FormatLevel.SECOND_RELEASE),

  /** Evicting a switch that is in a tenant's way, or removing a link, closes its links. */
  CUT_OFFS(FormatLevel.SECOND_RELEASE),

  /** A switch with a new link is unready at that port only. */
  UNREADY_PORTS(FormatLevel.SECOND_RELEASE),

  /** A switch that packets are sent to gets a row for a version that has no rules there. */
  EMPTY_ROWS(FormatLevel.SECOND_RELEASE),

  /** An administrator's call can be repeated under its request id. */
  ADMIN_REQUEST_IDS(FormatLevel.SECOND_RELEASE),

  /** Marks and epochs carry a seal, by which one that was made up can be told. */
  SEALED_MARKS(FormatLevel.SECOND_RELEASE),

  /** The provider's guards drop packets before they are stamped. */
  PROVIDER_GUARDS(FormatLevel.THIRD_RELEASE),

  /** A mark's seal shows the level, so that a backup from before a raise is recognised. */
  LEVEL_IN_SEALS(FormatLevel.THIRD_RELEASE),

  /** An edge that may still stamp an old version leaves the fabric only once it is powered off. */
  REMOVAL_NEEDS_POWER_OFF(FormatLevel.THIRD_RELEASE),

  /** Answers give a version's tag, which a commit can name beside its base version. */
  VERSION_TAGS(FormatLevel.THIRD_RELEASE),

  /** A replica stops at a record that has a kind or a field which it doesn't know. */
  STRICT_RECORDS(FormatLevel.FOURTH_RELEASE),

  /** A guard keeps its tenants' names, and one that is made again gets the number that it had. */
  NAMES_IN_GUARDS(FormatLevel.FOURTH_RELEASE),

  /** A guard keeps its length, from which a restore works out what is left of it. */
  RETIMED_GUARDS(FormatLevel.FOURTH_RELEASE),

  /** Evictions and removals allow for packets that the underlay carries past a tenant's rules. */
  CARRIED_WAYS(FormatLevel.FOURTH_RELEASE),

  /** A deleted tenant counts for its token while a wave or a rollback may bring it back. */
  RETURNING_TENANTS(FormatLevel.FOURTH_RELEASE),

  /** The ledger itself counts the second entry that an attachment takes beside a rule for IPv6. */
  COUNTED_TWINS(FormatLevel.FOURTH_RELEASE),

  /** A tenant that a restore renews keeps what is reserved for its rollback. */
  RENEWED_RESERVATIONS(FormatLevel.FOURTH_RELEASE),

  /** A token whose tenants take all their room on disk can still delete. */
  DELETES_AT_THE_BOUND(FormatLevel.FOURTH_RELEASE),

  /** No wave is committed under a hold, though its record was on its way before. */
  NO_COMMITS_WHILE_HELD(FormatLevel.FIFTH_RELEASE),

  /** BFD's packets pass the tables at both ends of a link, so no blank switch draws traffic. */
  TURNED_BFD(FormatLevel.FIFTH_RELEASE),

  /** A tenant whose first wave is aborted no longer counts for its token. */
  UNBORN_TENANTS_ARE_DELETED(FormatLevel.FIFTH_RELEASE),

  /** A switch that a tenant is new to gets an empty row even if no packets go there yet. */
  EMPTY_ROWS_EVERYWHERE(FormatLevel.SIXTH_RELEASE),

  /** An empty row takes none of the room that is kept for rollbacks. */
  EMPTY_ROWS_SPARE_ROLLBACKS(FormatLevel.SIXTH_RELEASE),

  /** A write says what the ledger knows of ports that may have passed to another tenant. */
  PASSED_PORTS(FormatLevel.SIXTH_RELEASE),

  /** The ledger notes an automatic rollback that is given up, until its tenant's next commit. */
  ABANDONED_ROLLBACKS(FormatLevel.SIXTH_RELEASE),

  /** The ledger remembers the last guards that were removed, so that none passes for lost. */
  REMOVED_GUARDS(FormatLevel.SIXTH_RELEASE),

  /** The ledger remembers the switches that were removed as powered off, to have them emptied. */
  REMEMBERED_REMOVALS(FormatLevel.SIXTH_RELEASE),

  /** A start that most voters can't prove is noted, or from the next level on held. */
  NOTED_STARTS(FormatLevel.SIXTH_RELEASE);

  private final int since;

  EarlierRules(int since) {
    this.since = since;
  }

  boolean isOnAt(int level) {
    return level >= since;
  }
}
