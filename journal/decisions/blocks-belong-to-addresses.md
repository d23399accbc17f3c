# A block belongs to the addresses that it has stopped
<!-- topic: For operators -->

**The problem.** A block is a rule on one switch, and files move machines. Three rounds of fixes compared a file with the last one, copied blocks after moves, and refused what seemed to get around one.
Each left holes. In release 0.6.0, 10 of 10 blocked datagrams arrived after an endpoint was left out and returned elsewhere (G1), and after two files had changed a waypoint (G4). A machine that an earlier release had left out
returned past its block ([3-T47](../bugs/blocked-machine-returned-elsewhere.md)), and a block of a port left IPv6 open. Every fix also refused more files, and machines will be added one call at a time.

## The options

| option | why not |
|---|---|
| Note more absences, and refuse more returns | A fourth round of the same, and a refusal for each new machine |
| Put every block on every edge | The simplest. But a block of one port, or of a prefix at one server's edge, would stop the whole tenant at its next file |
| Keep blocks in the ledger, beside the policy | A new format, which rollbacks, restores and the release before would all have to know |
| Make copies ordinary blocks, as before | Deleting a block of a prefix would leave a copy for each of its machines |
| **Each block has a set of sources and one of destinations, which only grow** | Chosen |

## How it works

A file adds to those sets the addresses at the block's place under the last file and the new one, and the new machines that the block names (`BlockPlacement`). Nothing is ever taken out, so no sequence of files can lose an address.
What the block itself doesn't meet is written beside it as *notes*, and *copies* at the edges are worked out afresh from the notes (`BlockRule`). A file that moves nothing adds nothing.
Notes and copies are drops above the file's priorities, so release 0.6.0 keeps them as blocks, and no format level is needed. A change that deletes a block deletes them too (`Blocks.completed`).

There is one exception. Each new machine takes its address from the default route, and would get all blocks of the gateway. So the default route is covered as such, and not by its addresses, unless the block names them.

A path is no address. A block on a waypoint covers all that it matches, and one on another transit switch covers the destinations beyond it. That can stop packets which never crossed there. Notes for each pair would be exact, and grow with the square.

## What the random files found

`RandomFilesOverBlocksTest` applies eight random files over random blocks, with drains, second places, nested prefixes and both versions of IP. It traces 120 packets after each, and applies each file twice. It runs 400 seeds, and 8,000 passed.

- **A leak.** A block that left a draining switch was first replaced by one block for each address, which lost a default route that was absent just then. It now moves whole, with its notes, to a port that has nothing.
- Notes changed at a second `apply`, because the machines that had just arrived at the block's place counted only then.
- Two blocks with nested prefixes on one switch read each other's notes. A note's priority now says how long its block's prefix is.

## Where it meets other features

| the assumption that no longer holds | test |
|---|---|
| A change in JSON does exactly what it says. For a tenant with a file it may add a copy for IPv6, or delete notes | `NetworkCommitTest.aBlockAlsoStopsIpv6ButTheSameRuleOfATenantWithNoFileDoesNot` |
| A block keeps its tenant on a draining switch | `BlocksTest.aBlockLeavesADrainingSwitchWithItsTenant` |
| The notes of release 0.6.0 stay as they are. The next file turns them into the new ones | `BlocksTest.andOneWhoseAbsenceTheLastReleaseNoted` |
| A new machine is refused or free. It may now be covered, which costs it up to two entries for each such block | `BlocksTest.machinesAreAddedOneByOneAndOnlyThoseOfABlockedPrefixAreCovered` |

A rollback brings back a whole policy, so its blocks and notes agree. `"ipVersion": 4` is stored like no version at all, so a block of IPv4 alone must name a prefix.
