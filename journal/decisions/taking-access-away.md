# Taking access away at a limit

## The problem

Testers found five ways in which a tenant grew into a state that it could not leave ([removals](../bugs/removals-were-refused.md), [growth](../bugs/edits-outgrew-the-compiler.md), [the largest tenant](../bugs/largest-tenant-fitted-no-record.md)).
Limits judged what a request compiled to. Removing one of 64 neighbouring machines compiles to 12 new entries on another switch, so it was refused where no entry was free, and the machine went on sending.

## Room for a removal

| option | why not, or what it gave |
|---|---|
| Keep spare entries on each switch | It refuses what fits today, and any reserve ends: removing every second one of 64 machines turns 2 entries into 64 |
| Join no neighbours | A tenant of 8,320 machines on 130 leaves would need over 2 million entries, where it has under 70,000 |
| Delete only the attachment and its rules | It does nothing for a rule or a group. Beside a gateway it leaks: packets for the removed address keep its groups, and are delivered to the gateway |
| Compile the old file with the removed rule muted | It works once. The second removal would need the file before the first, which the history may have lost |
| **Compare the compiled slices, and keep what still serves** (`Sparing`) | Chosen. It needs no stored state and no new format, so it works at level 12 |

`Sparing` compares each lookup that a switch has with the one that it should get, for the addresses that remain and the groups that a rule still tests. It keeps a stage's rules under their old priorities if their order is the same.
The result usually only deletes, which every bound has always let pass. The step says that it is not exactly its file's, so the next edit compiles whole, and puts the exact entries if they fit.

Only the chosen option was built. Three guesses were wrong on the way, and `SparingTest` showed each:

- We thought that an old entry is harmless if it has the action that the new lookup gives. With a waypoint, it outranked the rule that keeps a gateway's own packets from it.
- We compared whole prefixes. A removed address inside one that also held live machines then seemed to matter, and nothing was spared beside a gateway.
- We thought that ICMP errors skip the stage of open requests. They don't, so removing the last rule with a port put an entry for each switch and version of IP.

After such an edit in a confirm window, the automatic rollback is spared in the same way, against the version that it goes back to. Room is reserved for that version's entries already.

A machine inside a gateway's prefix still needs one entry on its own switch. That switch no longer delivers its packets, so they would go to the gateway under the removed machine's groups.

## Quotas

Exempting every denial from the bounds would let one token fill a table or a disk with denials. So each kind of request (`Growth`) has a margin, and a smaller growth has a wider one. No flood of denials can then stop a removal.
The margin of bytes is absolute, since the commit that reaches a small bound may pass it many times over. A rule that drops counts as a denial only where it outranks one that doesn't, so a tenant of nothing but such rules stops at its share.

The ledger needs no new rule. The owner judges the wider bounds, and leaves the token's name out of the step, as it does for a confirmation. Waves of two shards may therefore pass the margin together, by one step each.
The growth is worked out only once a limit is met, so no other commit pays for it. One that does is compiled twice if it lacks room.

## The compiler's limits

An edit that is compiled in part must know whether the whole file still compiles.

| option | why not, or what it gave |
|---|---|
| Compile whole whenever the tenant has grown by a share | It stalls the tenant's edits for seconds, again and again if its size hovers there |
| Read an excerpt before and after the edit, and take the difference | It doubles what each edit pays for its rules |
| **Add each excerpt's effort, and measure the whole file when that sum reaches the limit** | Chosen for reading. The sum counts the rules again each time, so it errs only upwards |
| **A formula over machines, sides, edges and entries** (`WholeEffort`) | Chosen for compiling, since a new owner has no measurement. Beyond it the compiler decides |

The charges were also far from the costs. A list that named a group copied its members, at 500 steps each, and now shares them at 15. Entries shared the budget of steps, so no tenant could have its million, and now have their own.
A file that makes the most entries and takes the most steps can therefore hold a worker twice as long as before.

## Steps that fit no record

A deletion could be recorded without its entries. But the file that makes such a tenant, and the rollback that brings it back, need theirs. Compressing a step that doesn't fit serves all three, and leaves every other step as it was.
We first marked it by a field of the step. But several readers look at one switch's bytes alone, and one that overlooked the field would have stopped every replica. A compressed slice is now told by its length, in the one function that they all call.
