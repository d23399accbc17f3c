# A torn last entry stopped a controller from starting
<!-- topic: Testing -->

## The problem

Ratis fills a segment with zeros ahead of its entries. A write that a loss of power cuts short therefore ends in a wrong checksum, and
Ratis refuses the log as damaged. One loss of power can do that to all three controllers, and the error then told the operator to
empty each disk. Once the test disk left the first bytes of each unsynced append, `PowerLossTest` failed in just that way.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Ratis's `WARN_AND_RETURN` | It drops everything after any damage, in any segment |
| No zeros ahead, so that a torn entry ends with the file, which Ratis forgives | Every sync then changes the file's size, and a file system may still leave zeros or holes |
| **Cut a torn tail off before Ratis starts** | `TornTail`. It has to know the format of a segment, which `PowerLossTest` checks against Ratis's own |

## How torn is told from damaged

What never reached the disk is zeros, or missing. The first bad entry of the open segment is torn if nothing but zeros follows from
inside it, or if one of its sectors is all zeros. The second is etcd's rule: sectors land in any order, so whole entries may follow such a hole.
Anything else is damage, and stops the start. That includes a wrong length that reaches past the end of the file while whole entries
follow, which Ratis would take for a torn write.

The error now says to move the folder aside, and only while the others are well.

## Limits

- A disk that turns a *synced* sector of the open segment into zeros looks torn, and so may damage to an entry that holds a sector of zeros.
  That controller then has an old disk, which the [start gate](start-gate.md) covers. The only voter [refuses to start](../bugs/zeroed-sector-of-a-lone-voter.md).
- A file system that shows stale bytes in place of zeros makes a torn write look like damage.
- `powerLoss` tears a write only if it catches one before its sync. `PowerLossTest` makes the syncs hang, so there it always does.
