# A restore skips ahead, and is a versioned change
<!-- topic: The protocol -->

## The problem

A review restored a backup on a running cluster, followed the runbook, and saw one tenant's packet delivered to another. Tenant
numbers were a count, so a new tenant got the number of a lost one, which a silent switch still stamped. Versions were used again too.
The restore also took every tenant that differed off all switches until repair put it back. All this was decided in the API layer,
where the simulation couldn't run it.

## Getting from rows that only the switches know to the ledger's

| option | |
|---|---|
| Withdraw the tenant, then repair | What there was, at `5f346d6`. Nothing mixes, but packets are dropped |
| Read the lost rules back into the ledger, and roll back by an ordinary commit | Not built. The ledger would have to hold policies that are invalid in its fabric, and two tenants that had swapped attachments would wait for each other for ever |
| Bring the tenant back under a new number | Not built. It needs room for a whole copy, and the agent lets one attachment belong to one number |
| **Let a write name versions that the agent is to keep** | Chosen. The agent gives each a row with what its packets see now, beside the ledger's policy. It is two fields of `Write`, and the tables have no new shape |

Each row is one run on a lab of three switches, on four cores of a machine with a load average of about 70. Three tenants in four had
changed since the backup, and probes went round all of them. A probe counts as mixed if its mark from the spine and its port disagree.

| | tenants | probes after the confirmation | lost | mixed | from the confirmation to the end of the hold |
|---|---|---|---|---|---|
| `5f346d6` | 1,500 | 6,230 | 1,377 | 0 | 2.3 s, with repair still to come |
| Now, with the restoring controller killed after 1.3 s | 1,500 | 10,612 | 0 | 0 | 9.0 s |
| Now, on Open vSwitch | 100 | 6,228 | 0 | 0 | 2.3 s |

One controller does it for all shards, while the hold keeps everything else still. As part of each owner's rollouts it would have let
untouched tenants commit sooner, but every rule about commits would have had a second case. It records nothing about its steps. A
successor lists the switches again, and a tenant that is half way back simply differs.

Only tenants that differ, were unfinished, or lie on a switch that is left out get a new version at once. Renewing all would be simpler, but
means three writes for each of millions of slices. The others skip at their next commit.

If a write is declined, for room or because another tenant's lost rows hold an attachment, that tenant waits for the others. If a whole pass
brings no tenant back, those that remain are removed from the switches that declined, which drops packets and mixes none.

## How far to skip

A million past the highest version, tenant number and revision that the ledger or a hello shows. A second restore of the same backup must also
pass what the first gave out, perhaps only on switches that are now silent. Every restore raises the epoch by five million on every switch that it hears, so the epoch
counts the lost restores, and each adds a million. With no such witness the numbers repeat, and only the closed links protect. Deriving them from the
backup's age would need none, but at 500 commits a second a month is most of a version's 31 bits.

A forced start takes the same way, though it then needs a second command. Marks show lost commits only if a switch that saw them is
heard, and a client may have seen a version that no switch did.

## What was wrong at first

The simulation found each of these within 1,000 seeds, when every seed was made to end in a restore.

- I kept the backup's record of what was in force. But the lost history may have taken the tenant off an edge that is now silent, so no version
  is known to be in force there. The owner's own memory of it had to go as well.
- A lost mark was forgiven only while the switch's epoch was old too. A switch that had been surveyed and not yet written was quarantined at its next hello.
- A record of the lost history that was still on its way applied to the restored ledger, and gave out a lost number. The ledger now takes no tenant's
  record until the restore is over.
- A quarantine in the backup, which the lost history had ended, made a healthy switch count as not heard from. I then ignored quarantines
  altogether, and lost the only record of the epoch of switches that had since lost their disks.
- The epoch's margin was 10,000, but the release of a quarantined switch can skip two million. When every switch that had seen such an epoch was silent or
  had lost its disk, the restore chose a lower one.

## What a second reading found

- **A second restore opened links that the first had closed.** If a switch that the first left out is heard in the second, its open rows
  serve the first restore's versions until its tenants are back. The simulation had kept such switches silent throughout. A hello now lists the
  open links, and after a lost restore a switch that a neighbour shuts out is left out again. Its epoch would not do as evidence,
  since a switch takes the new epoch before it is reconciled.
- **Only the controller that was told knew of a forced start**, and the others took commits until it had loaded the ledger. Now every member that
  passes the gate in that start proposes the hold as it joins. One that lived on passes no gate, so in that short time only the marks protect.
- **A released agent said that it had seen revision 2⁶⁴ − 1**, so a later restore did not believe it and named it as not heard from.

## Not measured

A restore at full size. The hold lasts for one listing of every switch, and then for at least one grace period for each 1,000 tenants that differ.
