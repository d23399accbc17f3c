package dev.hitless.ledger.state;

import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.Refusal;
import java.util.List;
import java.util.Optional;

/** The use of one switch's bounded tables, summed over its tenants. */
public final class TableUsage {
  /** The tables that the switch's capacity bounds, each by itself. */
  enum Table {
    RULES("rules"),
    ATTACHMENTS("attachments"),
    VERSIONS("live tenant versions");

    final String contents;

    Table(String contents) {
      this.contents = contents;
    }

    int in(Slice slice) {
      return switch (this) {
        case RULES -> slice.asFlows().ruleCount();
        case ATTACHMENTS -> slice.attachmentFlowCount();
        case VERSIONS -> slice.isEmpty() ? 0 : 1;
      };
    }

    /** By table. */
    static int[] in(LiveSlice slice) {
      LiveSlice.Size size = slice.size();
      return new int[] {size.rules(), size.attachments(), slice.rows().size()};
    }
  }

  /**
   * The rule table's use, as the ledger has it.
   *
   * @param heldRules also counts older live versions and open waves
   */
  public record Use(int committedRules, int heldRules, int attachments, int tenants) {}

  static final List<Table> TABLES = List.of(Table.values());

  private final int[] committed = new int[TABLES.size()];
  private final int[] held = new int[TABLES.size()];
  // What is left after collection if each open wave ends in the way that needs less.
  private final int[] least = new int[TABLES.size()];

  /** The three in a row, as they are stored. Most records change few of them. */
  private final int[] saved = new int[3 * TABLES.size()];

  private final StoredSums.Sums stored;

  TableUsage(StoredSums.Sums stored) {
    this.stored = stored;
    TableCounts.read(stored, committed, held, least);
    TableCounts.read(stored, saved);
  }

  void save() {
    int key = 0;
    for (int[] byTable : new int[][] {committed, held, least}) {
      for (int count : byTable) {
        if (saved[key] != count) {
          saved[key] = count;
          stored.set(key, count);
        }
        key++;
      }
    }
  }

  /** Adds entries that a tenant has in some row, or with a sign of -1 takes them away. */
  void hold(Slice entries, int sign) {
    held[Table.RULES.ordinal()] += sign * entries.ruleCount();
    held[Table.ATTACHMENTS.ordinal()] += sign * entries.attachmentFlowCount();
  }

  void holdRows(int more) {
    held[Table.VERSIONS.ordinal()] += more;
  }

  /** Likewise for its committed slice, and the one that its open wave would make of that. */
  void expect(Slice current, Slice next, int sign) {
    for (Table table : TABLES) {
      committed[table.ordinal()] += sign * table.in(current);
      least[table.ordinal()] += sign * Math.min(table.in(current), table.in(next));
    }
  }

  /** What a tenant's old versions hold there, counted as if collection would leave it. */
  static TableCounts ofOldVersions(SwitchId id, Tenant tenant) {
    var counts = new TableCounts();
    int[] live = Table.in(LiveSlice.of(id, tenant.live(), tenant.committed()));
    for (Table table : TABLES) {
      counts.least[table.ordinal()] =
          live[table.ordinal()] - table.in(tenant.committed().sliceOn(id));
    }
    return counts;
  }

  Use use() {
    return new Use(
        committed[Table.RULES.ordinal()],
        held[Table.RULES.ordinal()],
        held[Table.ATTACHMENTS.ordinal()],
        committed[Table.VERSIONS.ordinal()]);
  }

  /** The entries in the fullest table, with the row that is kept spare. */
  int fullest() {
    return fullestOf(held);
  }

  int fullestWith(TableCounts kept) {
    return fullestOf(with(kept).held);
  }

  TableCounts with(TableCounts more) {
    return new TableCounts().add(new TableCounts(held, least), 1).add(more, 1);
  }

  private static int fullestOf(int[] use) {
    int rows = use[Table.VERSIONS.ordinal()] + spareRows(use, Slice.EMPTY);
    return Math.max(rows, Math.max(use[Table.RULES.ordinal()], use[Table.ATTACHMENTS.ordinal()]));
  }

  /** Whether, in some table, old versions take more room than is left. */
  boolean isShortOfRoom(int capacity) {
    for (int index = 0; index < held.length; index++) {
      if (held[index] - least[index] > capacity - held[index]) {
        return true;
      }
    }
    return false;
  }

  /** Whether so many more rows would leave one spare, beside those that are kept. */
  boolean hasRowsFor(Fabric.Switch on, int rows, TableCounts kept) {
    return with(kept).held[Table.VERSIONS.ordinal()] + rows < on.capacity();
  }

  /**
   * Deleting part of a slice takes a row beside the old one, and deletes must work on a full table.
   * So the last row goes to a tenant only if no slice here has parts.
   */
  private static int spareRows(int[] use, Slice joining) {
    int entries = use[Table.RULES.ordinal()] + use[Table.ATTACHMENTS.ordinal()];
    boolean hasParts = joining.size() > 1 || entries > use[Table.VERSIONS.ordinal()];
    return hasParts ? 1 : 0;
  }

  /**
   * Whether a tenant's slice can become as in {@code result} while its old one is still live, and
   * leave the room that is {@code kept} for others.
   */
  Optional<Blocker> admit(Fabric.Switch on, Tenant tenant, Policy result, TableCounts kept) {
    SwitchId id = on.id();
    Slice next = result.sliceOn(id).asFlows();
    int entries = next.ruleCount() + next.attachmentFlowCount();
    // At worst every entry is new, and every live version gets a row.
    if (fullest() + kept.mostHeld() + entries + LiveSlice.MAX_ROWS < on.capacity()) {
      return Optional.empty();
    }
    int[] now = Table.in(LiveSlice.of(id, tenant.live(), tenant.committed()));
    int[] then = Table.in(tenant.sliceOn(id, result));
    TableCounts taken = with(kept);
    Blocker found = null;
    for (Table table : TABLES) {
      int index = table.ordinal();
      int needed = then[index] - now[index];
      boolean joins = table == Table.VERSIONS && tenant.committed().sliceOn(id).isEmpty();
      int free =
          Math.max(
              0, on.capacity() - taken.held[index] - (joins ? spareRows(taken.held, next) : 0));
      if (needed > 0 && needed > free) {
        int[] both =
            Table.in(LiveSlice.of(id, List.of(tenant.committed(), result), tenant.committed()));
        int neededAtBest = both[index] - table.in(tenant.committed().sliceOn(id));
        int freeAtBest =
            Math.max(
                0, on.capacity() - taken.least[index] - (joins ? spareRows(taken.least, next) : 0));
        if (neededAtBest > freeAtBest) {
          return Optional.of(
              Blocker.lasting(
                  Refusal.Reason.TABLE_FULL,
                  shortage(id, table, freeAtBest, neededAtBest)
                      + (kept.least[index] == 0
                          ? ""
                          : ". Room for "
                              + kept.least[index]
                              + " is kept until other tenants' commits are confirmed or rolled back")
                      + (table == Table.VERSIONS
                          ? ". Take a tenant off the switch altogether, raise its capacity"
                          : ". Split the change")
                      + ", or see what fills the table: hitless switch show "
                      + id));
        }
        found =
            Blocker.passing(
                Refusal.Reason.TABLE_FULL,
                shortage(id, table, free, needed)
                    + ", and older versions did not make way in time. See what holds them: hitless switch show "
                    + id);
      }
    }
    return Optional.ofNullable(found);
  }

  /**
   * Whether an edit in a confirm window leaves room for that window's rollback. One after which the
   * two need no more than before always does.
   *
   * @param reserved what the rollback would then put on this switch
   */
  Optional<Blocker> admitWithRollback(
      Fabric.Switch on, Tenant tenant, Policy result, Slice reserved, TableCounts kept) {
    if (reserved.isEmpty()) {
      return Optional.empty();
    }
    SwitchId id = on.id();
    Slice committed = tenant.committed().sliceOn(id);
    LiveSlice prepared = tenant.sliceOn(id, result);
    int[] now = Table.in(LiveSlice.of(id, tenant.live(), tenant.committed()));
    int[] then = Table.in(prepared);
    Slice unheld = RollbackReservations.notIn(prepared, reserved);
    TableCounts taken = with(kept);
    Blocker found = null;
    for (Table table : TABLES) {
      int index = table.ordinal();
      if (table == Table.VERSIONS && !committed.isEmpty()) {
        // A tenant that stays takes the spare row.
        continue;
      }
      int neededAtBest = table.in(result.sliceOn(id)) - table.in(committed) + table.in(reserved);
      if (neededAtBest <= table.in(tenant.forRollback().on(id))) {
        continue;
      }
      int needed = then[index] - now[index] + table.in(unheld);
      int freeAtBest = Math.max(0, on.capacity() - taken.least[index]);
      int free = Math.max(0, on.capacity() - taken.held[index]);
      String why =
          "%s has room for %d more %s, and this edit and the rollback of the unconfirmed version need %d. Wait for that rollback, or run: hitless confirm %s";
      if (neededAtBest > freeAtBest) {
        return Optional.of(
            Blocker.lasting(
                Refusal.Reason.TABLE_FULL,
                why.formatted(id, freeAtBest, table.contents, neededAtBest, tenant.id())));
      } else if (needed > free) {
        found =
            Blocker.passing(
                Refusal.Reason.TABLE_FULL,
                why.formatted(id, free, table.contents, needed, tenant.id()));
      }
    }
    return Optional.ofNullable(found);
  }

  static String shortage(SwitchId id, Table table, int free, int needed) {
    return id
        + " has room for "
        + free
        + " more "
        + table.contents
        + " and this change needs "
        + needed
        + " while both versions are live";
  }
}
