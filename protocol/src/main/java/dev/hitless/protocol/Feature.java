package dev.hitless.protocol;

/**
 * What each {@link FormatLevel} turns on. Below its level a feature writes no record, message or
 * flow entry that the release before would misread, so that an upgrade can still be undone.
 */
public enum Feature {
  /**
   * Tenant numbers are drawn at random, versions and revisions skip once a switch shows lost
   * commits, and a restore can do without links that are gone.
   */
  SAFE_RESTORE(FormatLevel.SECOND_RELEASE),

  /** Each replica holds the cluster after a forced start, before any other record applies. */
  AUTOMATIC_HOLD(FormatLevel.SECOND_RELEASE),

  /** The ledger itself keeps the table space and links that an automatic rollback needs. */
  ROLLBACK_RESERVATIONS(FormatLevel.SECOND_RELEASE),

  /** Flow tables are safe whatever a miss does, and saved flows forward nothing until mended. */
  TABLE_GUARDS(FormatLevel.SECOND_RELEASE),

  /** Thousands of attachments are written and repaired in several bundles. */
  STAGED_ATTACHMENTS(FormatLevel.SECOND_RELEASE),

  /** The cookies of a large slice divide it into pages that are read one by one. */
  PAGED_SLICES(FormatLevel.SECOND_RELEASE),

  /** An agent's disk keeps the first release's agents from ousting it. */
  HIDDEN_CLUSTER_ID(FormatLevel.SECOND_RELEASE),

  /** Agents prove where their links lead. */
  LINK_PROOFS(FormatLevel.SECOND_RELEASE),

  /** The ledger counts what each operator's token uses. */
  TOKEN_BOUNDS(FormatLevel.SECOND_RELEASE),

  /** A revocation leaves its mark on every switch, and a receipt with the agents. */
  REVOCATION_RECEIPTS(FormatLevel.SECOND_RELEASE),

  /** Controllers ask for older receipts, and say when their list of revocations may be old. */
  ALL_RECEIPTS(FormatLevel.SIXTH_RELEASE),

  /** Agents' disks keep the mark of a commit that an edge has missed, and show their own age. */
  AGENTS_AS_WITNESSES(FormatLevel.SIXTH_RELEASE),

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

  /** Switches whose slices stay wrong are recorded. */
  RECORDED_SUSPECTS(FormatLevel.SECOND_RELEASE),

  /** An administrator's call can be repeated under its request id. */
  ADMIN_REQUEST_IDS(FormatLevel.SECOND_RELEASE),

  /** A watch's cursor names the restore that it follows. */
  HISTORY_IN_CURSORS(FormatLevel.SECOND_RELEASE),

  /** Rules can have ranges of ports and ICMP types, which a slice keeps in a second section. */
  WIDE_RULES(FormatLevel.THIRD_RELEASE),

  /** Attachments can be untagged, and have addresses for which ARP and DHCP are answered. */
  HOST_SERVICES(FormatLevel.THIRD_RELEASE),
  /** Rules can name SCTP's ports, and a first fragment that lacks them is dropped. */
  SCTP_PORTS(FormatLevel.THIRD_RELEASE),

  /** Rules and attachments can name IPv6, and switches have the fixtures that it needs. */
  IPV6(FormatLevel.THIRD_RELEASE),
  /** The provider's guards drop packets before they are stamped. */
  PROVIDER_GUARDS(FormatLevel.THIRD_RELEASE),

  /** Controllers compile network files. */
  COMPILED_NETWORKS(FormatLevel.THIRD_RELEASE),

  /** A commit can delete its tenant. */
  DELETED_TENANTS(FormatLevel.THIRD_RELEASE),

  /** A large write travels to its agent in pieces. */
  ORDER_PIECES(FormatLevel.SECOND_RELEASE),

  /** A mark's seal shows the level, so that a backup from before a raise is recognised. */
  LEVEL_IN_SEALS(FormatLevel.THIRD_RELEASE),

  /** An edge port is served by the interface that it is bound to, whatever number that has. */
  BOUND_PORTS(FormatLevel.THIRD_RELEASE),

  /** Marks and epochs carry a seal, by which one that was made up can be told. */
  SEALED_MARKS(FormatLevel.SECOND_RELEASE),

  /** Open vSwitch has an entry that puts each stamp into the keys of its flow cache. */
  CACHE_KEY(FormatLevel.THIRD_RELEASE),

  /** A link is closed until it has answered, and again whenever it loses its carrier. */
  LINKS_START_CLOSED(FormatLevel.THIRD_RELEASE),

  /** An edge that may still stamp an old version leaves the fabric only once it is powered off. */
  REMOVAL_NEEDS_POWER_OFF(FormatLevel.THIRD_RELEASE),

  /** Entries that the newest of three or more generations lacks are hidden from unused bits too. */
  HIDDEN_OLD_ENTRIES(FormatLevel.THIRD_RELEASE),

  /** A controller that restarts on the same machine can show that its disk is current. */
  UNAIDED_RESTARTS(FormatLevel.THIRD_RELEASE),

  /** Answers give a version's tag, which a commit can name beside its base version. */
  VERSION_TAGS(FormatLevel.THIRD_RELEASE),

  /** A commit's records name its caller, and its outcome is its entry in the audit trail. */
  AUDIT_IN_RECORDS(FormatLevel.THIRD_RELEASE),

  /** Rules can send towards a switch, over routes that all tenants share. */
  UNDERLAY(FormatLevel.THIRD_RELEASE),

  /** An agent's disk names the level, and keeps the agents of every lower one from ousting it. */
  LEVEL_ON_AGENTS_DISKS(FormatLevel.THIRD_RELEASE),

  /** The record that accepts a ledger also revokes its tokens. */
  RESTORE_IN_ONE_RECORD(FormatLevel.THIRD_RELEASE),

  /** A replica stops at a record that has a kind or a field which it doesn't know. */
  STRICT_RECORDS(FormatLevel.FOURTH_RELEASE),

  /** A guard keeps its tenants' names, and one that is made again gets the number that it had. */
  NAMES_IN_GUARDS(FormatLevel.FOURTH_RELEASE),

  /** A restore lifts guards of the backup that had ended, where later ones need their room. */
  LATEST_GUARDS_FIRST(FormatLevel.FOURTH_RELEASE),

  /** A guard keeps its length, from which a restore works out what is left of it. */
  RETIMED_GUARDS(FormatLevel.FOURTH_RELEASE),

  /** The only voter advances the ledger's age without its listeners. */
  LONE_VOTER_TICKS(FormatLevel.FOURTH_RELEASE),

  /** Controllers can be asked to refuse a whole fabric that undoes an edit. */
  CHECKED_FABRIC_FILES(FormatLevel.FOURTH_RELEASE),

  /**
   * Fixtures work the connection tracker: they admit a packet again after it, and note who opened
   * each connection. Copies of delivered packets pass no entry that admits.
   */
  MARKED_CONNECTIONS(FormatLevel.FOURTH_RELEASE),

  /** An edge learns no TCP connection from a segment that leaves it with the ports of a reply. */
  CLIENTS_GUESSED_BY_PORTS(FormatLevel.SIXTH_RELEASE),

  /** A write says whether a silent switch may hold a failed commit of its tenant. */
  SILENT_LEFTOVERS(FormatLevel.SIXTH_RELEASE),

  /** Open vSwitch has an entry that drops a host's frames with two VLAN tags. */
  NO_SECOND_TAGS(FormatLevel.FOURTH_RELEASE),

  /** In user space, a fragment that the rules allow by itself passes a ban of the tracker's. */
  FRAGMENTS_BEFORE_TRACKING(FormatLevel.FIFTH_RELEASE),

  /** The tracker learns the connections of a port whose interface is yet to come. */
  TRACKING_AT_CLOSED_PORTS(FormatLevel.FOURTH_RELEASE),

  /** Evictions and removals allow for packets that the underlay carries past a tenant's rules. */
  CARRIED_WAYS(FormatLevel.FOURTH_RELEASE),

  /** A deleted tenant counts for its token while a wave or a rollback may bring it back. */
  RETURNING_TENANTS(FormatLevel.FOURTH_RELEASE),

  /** The ledger itself counts the second entry that an attachment takes beside a rule for IPv6. */
  COUNTED_TWINS(FormatLevel.FOURTH_RELEASE),

  /** A tenant that a restore renews keeps what is reserved for its rollback. */
  RENEWED_RESERVATIONS(FormatLevel.FOURTH_RELEASE),

  /** A commit with a confirm window names those that it has passed, which don't confirm it. */
  OVERTAKEN_COMMITS(FormatLevel.SIXTH_RELEASE),

  /** A switch that a tenant is new to gets an empty row even if no packets go there yet. */
  EMPTY_ROWS_EVERYWHERE(FormatLevel.SIXTH_RELEASE),

  /** An empty row takes none of the room that is kept for rollbacks. */
  EMPTY_ROWS_SPARE_ROLLBACKS(FormatLevel.SIXTH_RELEASE),

  /** A write says what the ledger knows of ports that may have passed to another tenant. */
  PASSED_PORTS(FormatLevel.SIXTH_RELEASE),

  /** A rollback on other paths gives its ports their last interfaces, like any other. */
  REROUTED_ROLLBACKS(FormatLevel.SIXTH_RELEASE),

  /** A rollback brings a deleted tenant back, even to an empty version. */
  EMPTY_RETURNS(FormatLevel.SIXTH_RELEASE),

  /** The ledger notes an automatic rollback that is given up, until its tenant's next commit. */
  ABANDONED_ROLLBACKS(FormatLevel.SIXTH_RELEASE),

  /** The ledger remembers the last guards that were removed, so that none passes for lost. */
  REMOVED_GUARDS(FormatLevel.SIXTH_RELEASE),

  /** No wave is committed under a hold, though its record was on its way before. */
  NO_COMMITS_WHILE_HELD(FormatLevel.FIFTH_RELEASE),

  /** BFD's packets pass the tables at both ends of a link, so no blank switch draws traffic. */
  TURNED_BFD(FormatLevel.FIFTH_RELEASE),

  /**
   * A restore takes back the spines to which the lost history has closed links, before it flips.
   */
  RESTORED_SPINES(FormatLevel.FIFTH_RELEASE),

  /** A token whose tenants take all their room on disk can still delete. */
  DELETES_AT_THE_BOUND(FormatLevel.FOURTH_RELEASE),

  /** The ledger remembers the switches that were removed as powered off, to have them emptied. */
  REMEMBERED_REMOVALS(FormatLevel.SIXTH_RELEASE),

  /** An agent tells its neighbour's, which may have missed an edit, where their link belongs. */
  NEIGHBOURS_TELL_OF_MOVES(FormatLevel.SIXTH_RELEASE),

  /** A link's entries note how often its carrier has changed, so the next agent misses no loss. */
  CARRIER_COUNTS(FormatLevel.FIFTH_RELEASE),

  /** A tenant whose first wave is aborted no longer counts for its token. */
  UNBORN_TENANTS_ARE_DELETED(FormatLevel.FIFTH_RELEASE);

  private final int since;

  Feature(int since) {
    this.since = since;
  }

  /** The lowest format level that has this feature. */
  public int since() {
    return since;
  }

  public boolean isOnAt(int level) {
    return level >= since;
  }
}
