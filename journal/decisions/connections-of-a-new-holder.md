# An edge forgets an address's connections when it flips to the address's new holder
<!-- topic: Agents and switches -->

## The problem

A tracker knows a connection by its addresses and ports. So [a new machine inherited the connections of its address's last holder](../bugs/new-holder-inherited-connections.md).
A reply is judged where it enters, which is usually another edge than the new holder's. That edge's slice need not change at all, as when the new machine is on the old one's switch, and it may skip any number of versions.

## The options

Only the last was built. The others were worked out on paper.

| option | outcome |
|---|---|
| Keep a number for the holder in the connection's mark | It is exact, and has no race. But every edge would need an entry for each far machine, where neighbours now share prefixes, and connections from before the raise have no number |
| Keep the version in the mark, and disbelieve old marks for that address | The entries for one address would have to stay as long as a connection can, which is for ever if the far end keeps sending |
| Let the delivering edge check that it knows the reply | It knows its own machines. But the stamp has no bit left to say "reply", and a moved client's connections go on by the server's edge alone |
| Have each agent compare its slices | A far edge's slice doesn't say who holds an address |
| Empty the tenant's whole zone | Every new machine would cut the others' connections |
| Forget when the address is given up | The old machine sends until its own edge has flipped, and so makes entries again that nothing would remove |
| Compare the live versions at each write | An evicted edge's version is no longer there |
| **The ledger notes the addresses that each version gives a new holder, and an edge forgets their connections as its stamp passes that version** | Chosen |

## How it works

`AddressHolders` follows each step of a wave, so a machine that one step removes and the next adds is new. An address belongs to the attachments with the longest prefix. Its holder stays the same if one of those has the Ethernet address of one before.
Where one has none, the interface's id decides, and else the place. So a move changes no holder, in three steps or in one.

`AddressTakings` keeps the addresses with the tenant until every edge stamps their version, and every write to an edge carries them. The switch's stamp says which it has acted on, so the agent stores nothing, and forgets nothing twice.
Once an absent edge has missed over 1,024 addresses, the ledger keeps only "all addresses" for it.

The ledger doesn't remember who had an address long ago, so every address that is taken is named, also one that never had a holder. The agent lists the zone once, and deletes only what it finds. That also serves prefixes, which Open vSwitch's own message doesn't take.
We first deleted with `dpctl/flush-conntrack`, but in 3.1.0 that refuses a datapath's name, so the agent uses the OpenFlow message.

The agent forgets before the flip, so no packet of the new version meets an old entry. If the same wave took the address from somebody, it forgets again once the cache has been revised, since the old holder could send until then.

## The cost

- A commit that changes a tracked tenant's attachments has the ledger read all of them once.
- If it gives out an address, each edge's flip waits for one listing of its zone, or for two. On the kernel datapath a listing walks the table of all zones. Neither has been timed.
- A request that a new machine sends before its commit is in force can lose its reply.
- A built-in switch that has run since before this release empties the whole zone instead.

## A late edge

The old holder sends until its own edge has flipped, which takes any time if that agent is down. A far edge that had flipped learnt those connections again.

| option | outcome |
|---|---|
| Flip the old holder's edge first | A mute edge would then keep every other from the commit |
| Forget again once the late edge has flipped | It leaks until then, and cuts the new holder's own connections |
| Drop the address's packets of older versions | The packet would be handled by neither version as a whole |
| **Deliver them, and keep them from the tracker** | Chosen. The others were worked out on paper |

From level 14 the ledger also notes the prefixes that attachments give up, for as long as an edge may stamp a version that has them. A prefix that an attachment gets in that time is *displaced*, whether in the same commit or a later one.
With its flip each edge gets `FormerHolderEntries` for it, one for each set bit of the version, which end the copy that a delivery would commit. A port's own entries used to erase the stamp before the delivery, and now only set its group bit.
We first cleared its local bit instead. But the tracker gives a held copy of a fragment back to its next caller, and a source without that bit can pass for a packet that has yet to be stamped.

At first the entries went only with the tenant's next write, which an edge whose slice is unchanged may never get. A lab failed for such leftovers. Now the record that ends the last displacement makes all edges untidy, and their owner writes to each once more.

It costs a stored prefix for each removed machine of a tracked tenant, until that commit is in force, and a bundle in place of a plain flip when an address is handed over.
The tests are `ConnectionOpenersTest.itLearnsNothingFromTheLastHolderWhoseEdgeIsLate`, which was expected to fail, and `AddressTakingsTest`.

## An attachment that names its addresses (Y10a)

One that had none counted as a new holder of those that it got, and lost its connections. From level 14 it is none, if it is the same host at the same place, no attachment had the address, and a rule already delivered the address to it. It then gets nothing that it didn't get before.

## A restore (TF4)

The ledger doesn't know the lost history's holders, and a listing shows only digests. But each edge knows its own. So its answer to a restore's prepare names the addresses whose holders differ there, and `LostHolders` puts them all into every edge's flip.
Emptying the zones of all renewed tenants would have cut connections that a restore promises to keep. The tests are `RestoreTest.everyEdgeForgetsTheConnectionsOfAnAddressThatHadAnotherHolder` and `NewHoldersTest.aRestoresPrepareNamesTheAddressesThatItGivesBack`.

## What is left

- An address that passes between a machine and a gateway around it is not displaced. That would put entries on every edge for each machine that such a tenant adds or removes. A test shows it.
- A switch holds 16,384 such entries at most, and the ledger notes about 1,024 given-up prefixes for a tenant.
- The user-space tracker [can't forget a ping of IPv6](../bugs/forgetting-a-ping-aborted-the-switch.md).
- An attachment that names no addresses holds none, and a machine with neither `mac` nor `interface` that takes another's place in one commit is taken for the same.
- A restore hears nothing from a switch that it goes on without, nor from an edge that was flipped before the restore's owner changed.
