package dev.hitless.protocol;

/**
 * What each level above {@link FormatLevel#LOWEST} turns on. Below its level a feature writes no
 * record, message or flow entry that a node of the lowest level would misread, and relaxes no rule,
 * so that an upgrade can still be undone.
 */
public enum Feature {
  /** The ledger takes the entry that begins a commit, if no controller's audit file does. */
  BEGUN_COMMIT_RECORDS(FormatLevel.EIGHTH_RELEASE),

  /** A listener can be a spare, which the leader makes a voter in place of a dead one. */
  SPARES(FormatLevel.NINTH_RELEASE),

  /** A controller sends records while earlier ones are on their way, and they share entries. */
  CHAINED_PARCELS(FormatLevel.ELEVENTH_RELEASE),

  /** A dark switch, or one that an operator names, is isolated until its tables are right. */
  ISOLATION(FormatLevel.EIGHTH_RELEASE),

  /** An edit of the fabric, an isolation or a return is news only for the switches it concerns. */
  SURVEYS_BY_SWITCH(FormatLevel.EIGHTH_RELEASE),

  /** A controller that has just started doesn't wait for evicted or distrusted switches' agents. */
  NO_WAIT_FOR_EVICTED(FormatLevel.EIGHTH_RELEASE),

  /** A plain change confirms an unconfirmed commit only if it names that version as its base. */
  STATED_CONFIRMATIONS(FormatLevel.SEVENTH_RELEASE),

  /**
   * Nor does an empty commit, or one with a window, unless it names a base or a highest version.
   */
  ONLY_STATED_CONFIRMATIONS(FormatLevel.EIGHTH_RELEASE),

  /** The fabric can put a switch in a hall, whose hubs then may carry its agent's streams. */
  HUBS(FormatLevel.EIGHTH_RELEASE),
  /** An alarm names the tenants whose files need compiling again. One would stop an upgrade. */
  OUTDATED_POLICY_ALARM(FormatLevel.SEVENTH_RELEASE),

  /** The ledger lists the tenants that were rolled back, since that can leave them outdated. */
  LISTED_ROLLBACKS(FormatLevel.EIGHTH_RELEASE),

  /** The outcome of a call that is not a commit is kept for a day, however many calls follow. */
  CALLS_KEPT_A_DAY(FormatLevel.SEVENTH_RELEASE),

  /** A host whose file no longer has DHCP loses its lease when it next asks. */
  ENDED_LEASES(FormatLevel.EIGHTH_RELEASE),

  /** A commit can edit items of a network file, and the ledger keeps each tenant's last file. */
  FILE_EDITS(FormatLevel.EIGHTH_RELEASE),

  /** The ledger notes whether a tenant's rules are its file's, which outlasts its history. */
  NOTED_FILE_RULES(FormatLevel.TENTH_RELEASE),

  /** An edit in a confirm window reserves what that window's rollback then needs. */
  RESERVING_EDITS(FormatLevel.TENTH_RELEASE),

  /** An attachment can name its interface by the id that a hypervisor gives it. */
  NAMED_INTERFACES(FormatLevel.EIGHTH_RELEASE),

  /** Two tenants' attachments on one switch can be joined to each other. */
  PEERING(FormatLevel.EIGHTH_RELEASE),

  /** The ledger keeps the port of an interface to its tenant, in every step of a wave. */
  WHOLE_PORTS(FormatLevel.TENTH_RELEASE),

  /** The ledger keeps which peers have agreed to a tenant since it was last deleted. */
  PEER_CONSENTS(FormatLevel.TENTH_RELEASE),

  /** An operator's token can name the interfaces that it may attach, by their ids. */
  TOKEN_INTERFACES(FormatLevel.TENTH_RELEASE),

  /** An operator's token can name the ports at which it may attach tenants. */
  TOKEN_PORTS(FormatLevel.SEVENTH_RELEASE),

  /** No finding holds the cluster unless a seal bears it out. */
  SEALED_HOLDS(FormatLevel.SEVENTH_RELEASE),

  /** A start that most voters can't prove is held until the switches have vouched for it. */
  UNPROVEN_STARTS(FormatLevel.SEVENTH_RELEASE),

  /** That hold may end without silent switches, and then has an alarm until they are back. */
  UNHEARD_SWITCHES(FormatLevel.TENTH_RELEASE),

  /** Open vSwitch stops sending over a link whose far port no longer echoes, with no agent. */
  LINK_LEASES(FormatLevel.SEVENTH_RELEASE),

  /** An echo keeps the bit of its source that marks an opener in a tenant's frame. */
  UNALTERED_ECHOES(FormatLevel.EIGHTH_RELEASE),

  /** Agents replace the addresses that an operator has given a link's BFD, so it is turned too. */
  READDRESSED_BFD(FormatLevel.SEVENTH_RELEASE),

  /** A port that is bound by a name serves no later interface with that name. */
  INTERFACE_ORIGINS(FormatLevel.SEVENTH_RELEASE),

  /** Every port notes its tenants, and serves no other whose attachment comes back. */
  NOTED_PORT_TENANTS(FormatLevel.SEVENTH_RELEASE),

  /** Such an attachment is barred by itself, and the port goes on serving its other tenants. */
  BARRED_TENANTS(FormatLevel.TENTH_RELEASE),

  /** The ledger notes which additions of attachments a switch may have missed, and tells it. */
  MISSED_TENURES(FormatLevel.TENTH_RELEASE),

  /** A port that is bound by a name serves no other device that is put behind the same row. */
  INTERFACE_DEVICES(FormatLevel.TENTH_RELEASE),

  /** The tables themselves stop serving a named interface's number once its row is replaced. */
  SEALED_INTERFACES(FormatLevel.TENTH_RELEASE),

  /** So they do at a numbered port, and a port's entries leave a packet its version. */
  SEALED_NUMBERS(FormatLevel.ELEVENTH_RELEASE),

  /** A commit that waits for an attachment has only its holder's old versions drained. */
  NAMED_HOLDERS(FormatLevel.EIGHTH_RELEASE),

  /** Every controller reads a commit whose items are packed, so clients may send one. */
  PACKED_COMMITS(FormatLevel.EIGHTH_RELEASE),

  /** A commit that wants another tenant's attachment waits for a removal that is on its way. */
  AWAITED_REMOVALS(FormatLevel.NINTH_RELEASE),

  /**
   * Every controller is asked for such a removal, which may not have reached its tenant's owner.
   */
  REMOVALS_SOUGHT_EVERYWHERE(FormatLevel.ELEVENTH_RELEASE),

  /** An edit of the fabric names the links that don't work, and the ledger judges it by those. */
  RECORDED_DEAD_LINKS(FormatLevel.ELEVENTH_RELEASE),

  /** A restore ends the isolations that only its backup still has. */
  RESTORED_RETURNS(FormatLevel.ELEVENTH_RELEASE),

  /** A commit goes on without an isolated switch, and without a late edge that may lag. */
  LAGGING_EDGES(FormatLevel.EIGHTH_RELEASE),

  /** The links of an isolated switch that comes back blank open before it is refilled. */
  BLANK_RETURNS(FormatLevel.NINTH_RELEASE),

  /** Agents tell the controllers which tenants have as many connections as a switch tracks. */
  FULL_TRACKER_REPORTS(FormatLevel.SEVENTH_RELEASE),

  /** A restart of Open vSwitch begins only once the controllers say that they hold commits back. */
  CONFIRMED_RESTARTS(FormatLevel.EIGHTH_RELEASE),

  /**
   * An edge remembers a TCP connection only if it knows who opened it, and a network file's rules
   * judge an ICMP error by the connection that it quotes.
   */
  ONLY_KNOWN_OPENERS(FormatLevel.SEVENTH_RELEASE),

  /** An attachment that takes two entries counts twice in its token's share of the table too. */
  TWINS_IN_SHARES(FormatLevel.TENTH_RELEASE),

  /**
   * A deleted tenant is charged to whoever changes it next, and its history goes when its token
   * needs the room.
   */
  RELEASED_DELETIONS(FormatLevel.TENTH_RELEASE),

  /** A step that is too large for a record is compressed, so the largest tenant fits in one. */
  COMPRESSED_STEPS(FormatLevel.TENTH_RELEASE),

  /** An ICMP error is related only if its attachment may send as its connection's end. */
  OWN_ERRORS(FormatLevel.NINTH_RELEASE),

  /** A network file's gateways look an ICMP error up by its connection's end. */
  GATEWAYS_OWN_ERRORS(FormatLevel.ELEVENTH_RELEASE),

  /** Every edge forgets the connections of an address that has got a new holder. */
  TAKEN_ADDRESSES(FormatLevel.TENTH_RELEASE),

  /**
   * No edge learns a connection from an address's former holder, and an attachment that only spells
   * its addresses out is no new holder.
   */
  FORMER_HOLDERS(FormatLevel.ELEVENTH_RELEASE),

  /** A TCP segment with SYN and without ACK is never a reply. */
  OPENINGS_ARE_REQUESTS(FormatLevel.TENTH_RELEASE),

  /**
   * A network file that begins to track its tenant keeps the connections of open rules, and its
   * rules for prefixes judge an ICMP error by its connection's address.
   */
  EXACT_CONNECTIONS(FormatLevel.EIGHTH_RELEASE),
  ;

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
