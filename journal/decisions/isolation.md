# A dark switch is isolated without a person
<!-- topic: Agents and switches -->

## The problem

With 1% of the leaves dead, 24 of 24 wide commits were refused, and evicting those leaves didn't help. A rolling reboot refused 14 of 20.
An eviction could already close a switch's links, but only for a leftover that a commit didn't change, and only by hand.

## What makes it safe

An isolation is recorded as that cut-off: the switch is evicted and distrusted, and its neighbours must confirm that they have closed their links. Two rules of the ledger carry all of the safety:

1. A commit goes on without the switch only when no neighbour that could send its packets there has yet to confirm.
2. The switch stays a leftover of that tenant, and no link to it opens while it is anybody's leftover.

So a wrong verdict of the detector costs packets, and never a mix. The planted bugs `rule-01-isolation-closes-no-link` and `rule-01-isolated-switch-returns-behind` break one rule each.
Neither was caught by the first trial, in 20 runs. The first needs a mute neighbour. The second needs a slow control path, a rule that other switches' packets meet, and a check at the very record that ends the isolation. With those, 4 and 7 of 30 runs catch them.

## When a switch is dark

| evidence | why, or why not |
|---|---|
| A silent agent | No. Every agent restarts each week, and its switch goes on forwarding |
| BFD is down for 12 s | No. Fabrics without an underlay have none, and a starved BFD is down on a link that works. The links' own questions say the same, only surely |
| A link is called silent | Not at once. That takes five questions in 9.6 s, so a pause of 10 s can do it. We first allowed 1.5 s more, and then saw that the next question comes only after 2.4 s. So it is 2.7 s, and 12.7 s since the neighbour's hello, because a new agent asks more often |
| The carrier is lost | Yes, after a second |
| Every link is dead | No. One mute leaf would shield a spine for ever |
| No link answers, and the dead ones outnumber those to mute neighbours | **Chosen.** A mute leaf with one cut cable and one mute spine is left alone |

A switch that keeps its carriers is isolated after 12.3 to 14.8 s. So a commit with the default 10 s is still refused beside one that fails in that way just then. That follows from tolerating pauses of 10 s. The built-in switch never loses a carrier when it is killed.

A switch that has never had an agent holds no tenant. Isolating those would use up the limit whenever a hall is entered, and would accept commits onto hardware that may not exist. It is isolated only to end the hold of an unproven start. As a neighbour it has no open link, so its confirmation is not awaited.

The limit is a twentieth of a hall, but at least two, so that the smallest fabric goes on without a leaf and its spine.

Dark edges beyond the limit used to pin all of a tenant's versions: with 20 of 30 leaves dark, a commit that changed none of them was refused. Now the owner of shard 0 evicts such an edge once a tenant that it pins has 32 live versions.
That closes no link. If the verdict is wrong, because a cut lies between two parts that both work, the far part gets no collection either, and its packets are lost only from the cut's end until its flip.

## The return

| option | |
|---|---|
| Wait until it is no leftover | Safe, but a tenant that never stops changing a slow switch keeps it out for ever |
| Commits wait for it whenever it answers | Each planned reboot then delays commits twice: until its silence is noticed, and during its refill |
| A stage `RETURNING`, entered only when its digests have been right for 400 ms and it is still a leftover | **Chosen.** Commits then wait for it as for any cut-off switch, for 2 s at most. Most returns never need it |

A leaf that had been off for 18 s was back in the ledger 0.1 to 0.9 s after its agent served, and forwarded 2.2 s later. We guessed that the routes were slow. But its neighbours still called their links silent until their next question,
so they now ask again as soon as the leaf prompts them.

## Where it meets other features

| assumption that it makes false | what holds now | test |
|---|---|---|
| A switch that is paused is left alone | For 10 s, also if it is mute and its neighbours' agents are new | `IsolationTrial`, `IsolationIT` |
| A switch that answers nothing has stopped forwarding | Not during an announced restart of Open vSwitch, which is never isolated | `IsolationTest` |
| Only an operator ends the hold of an unproven start beside a silent switch | A dark one is isolated, and compared before its links open. A mute one keeps the hold | `IsolationTest`, `IsolationTrial`, `IsolationMeetsOthersIT` |
| A prepare waits until its targets have routes | No route leads to or from an isolated switch, so the write names the labels that need none | `IsolationTest` |
| An attachment that arrives without a prepare is a refill, and must get the interface that it had | Such a port would stay closed until it was bound by hand. The ledger notes what was attached meanwhile, and the agent binds those ports as new. A machine must ask for the number, and the last tenant's machine is never served | `BoundPortsTest`, `IsolationTest` |
| After any restore, a cut-off switch may hold a lost history | Only one that was isolated across a restore, or quarantined | `IsolationTest` |
| The compiler avoids only the links that agents report | It avoids those of isolated switches too | `IsolationTest` |
| No command cuts the last way between hosts | The first version of `switch isolate` did, in a loop over the spines. `LastWay` refuses that, unless the fabric never had another way. A drain of the other spine is not called safe | `IsolationTest`, `IsolationMeetsOthersIT` |
| A restore knows which links are closed | One from before the isolation goes on without the silent switch, and so opens none | `IsolationMeetsOthersIT` |
| An eviction has old versions drained at once | An isolation doesn't, since every commit of a wide tenant would pay for it | |
| `IN_FORCE` and a guard's status speak for all edges | They still do, and name the isolated switch as pending. Moves and rollbacks go on without it | `IsolationTest`, `IsolationIT`, `IsolationMeetsOthersIT` |

## What it gains

One run of `cloud` with 120 switches, 20 commits a second and 90 s, without its faults of controllers and agents' upgrade, on four cores of a crowded machine: of 1,900 commits 36 were refused, all beside the mute leaf.
None of the 325 beside a dark switch was, none of the 214 beside a planned reboot, and none of the 156 beside a switch that failed just then. The slowest of those took 13.7 s. No promise was broken.

With 1,200 switches and 1% of the leaves dead, on six cores of a crowded machine, none of 865 commits was refused, where 42 of 762 had been. But 78 took over a second, among them 7 of the 24 wide ones.
That phase begins 4 s after the leaves die, and they keep their carriers, so they are isolated only some 10 s into it. In the next 20 s none of 385 took a second.

## What is left

A mute neighbour can't close its link, so commits whose packets could go that way wait. For a tenant on the underlay that includes a mute leaf, a dark spine and a dark leaf in a row, since a detour may bounce off the mute leaf.
To end that, every sender would have to stop using the isolated switch's label, and confirm it.

## The first 15 s

A commit that changes a dead switch for other switches' packets waits for the isolation. With 1% of the leaves dead for only 4 s, and their carriers up, that is still up to 11 s. We looked for a safe way to be sooner, by reasoning, and found none.

| option | why not |
|---|---|
| Isolate after a few seconds, but only if a commit waits | Until 10 s have passed, a mute switch that pauses looks just the same, and would lose the packets that it holds |
| Commit, and flip only once it is isolated | The caller waits for the flip |
| Have it drop the packets of a version that it lacks | That loses them in a pause too, and every commit would need a write to each switch that it doesn't change |
| Have the built-in switch lose its carriers when it is killed, as hardware does | Then it is isolated after a second. But so is each leaf of `cloud` that is off for 5 s in every 10, and it is then held out for longer than the checker excuses |

## After a site's loss of power (8-T3)

If one switch stayed off, the hold of the unproven start needed a person. The other switches came blank and got no survey during the hold, so they knew no links and couldn't say that it was dark.

| option | |
|---|---|
| Take a switch for dark if all its neighbours are blank | Its paths are cut either way. But a mute switch that kept its power may be the only one that knows of a lost commit |
| Survey the blank neighbours as usual | That gives them an epoch, a mark and a revision from a ledger that may be old |
| A survey with the cables alone, under the agent's own epoch and revision 0 | **Chosen** (`BlankWitnesses`). It opens no link, and any later survey replaces it |

On Open vSwitch, `IsolationMeetsOthersIT` powers off every switch and controller, and leaves a spine off. The hold ends with no operator.
