# An agent that had missed a controller's revocation obeyed it (K12)

**Found by** the review of `9aeba45`. [The first fix](revoked-controller-took-a-switch.md) left it.

**How it showed.** An agent that was down or cut off at the revocation, or had lost its disk, took the thief's orders until it heard a true controller.

**Cause.** A certificate was enough. To wait for a second controller's stream would not do, since a switch that reaches only one must be served.

**Fix.** From level 5 controllers say how many voters there are, and the agent notes it on disk. With three or more, all that a direct stream says, and its relays, count only while another controller has vouched within 15 s.
A second direct stream does that for nothing, if it has sent a list without that certificate. Otherwise the agent sends a random number, and the controller has another sign it, after a read of the ledger.
An honest controller can get that whenever it has a majority, which it needs before its first order on a stream anyway (rule 8). What waits is carried out later and in order, as after a slow path.

- It takes two controllers to say that the cluster has shrunk. A thief could otherwise say so in advance.
- An agent with an empty disk goes by the seal of its switch's mark, and by having been given three addresses.
- A lone controller that was restored from a backup of three is just what the thief is. Only an operator can tell the agent, by giving it that one address.

**Turned down**, by reasoning: a signature for every order, which closes the 15 s and costs each write a round trip between controllers.

**Tests.** `StolenControllerTest`, whose agents that were down or lost their disks obey the thief without the fix, and which also tests the counting of voters, and `AgentsHearOfRevocationsTest` for the signer.

**Cost.** A new stream of an agent that hears one controller waits 100 ms and a signature. It then costs each other controller a read and a signature every 5 s. That was not measured at full size.
After 15 s without a majority, the last controller's orders wait until there is one. Agents must be restarted after a restore from three controllers to one.

**A bug that it caused.** A controller that warmed up voted, and [did not countersign](countersigning-while-warming-up.md). Nor did [one that loaded its ledger](countersigning-while-loading.md).

## What is left

- The thief can admit an agent with an empty disk, though it can write nothing.
- A cluster of two has no check, or it could not shrink to one. Two stolen controllers vouch for each other.

### An agent that missed a change of the cluster's size

No fix is possible for an agent that hears one controller, and nobody who vouches for it. In both pairs below the agent has the same disk, and the thief all that the honest controller has.

| the agent last heard of | honest | stolen | so it |
|---|---|---|---|
| three voters | the cluster has shrunk to that one | it shrank to that one and grew again, or the thief has restored a backup | obeys nobody, until it is given only that address |
| one or two | the cluster is of that one, or has shrunk to it | it has grown to three since | obeys, until any true controller has said that there are three |

To serve the honest controller is to obey the thief. `StolenControllerTest` has a test for each row that is expected to fail.

**Turned down**, by reasoning: the last controller to leave could sign that one remains. That would serve the agent after a shrink, but not after a restore, and the signature would let that one's thief past every agent that was away while the cluster grew again.

**A second reader** ran a thief against an agent that had been down, and one that had lost its disk: it wrote nothing, though it could once the agent had only its address. An agent that heard one controller was served through failovers, the upgrade from `9aeba45` and a shrink to one.
But after that shrink, an agent that loses its disk and still has three addresses obeys nobody, and its switch is unreachable until its flags are changed. The documents now say so.

## An empty disk and a blank switch

**The cause.** Such an agent took the lack of a sealed mark for a cluster of level 4, whose controllers can't vouch. It is the usual state of a diskless switch after a reboot.

**The fix.** Only a mark that is there and has no seal says so. An agent with three addresses and no mark asks for a second controller's word.

**The test.** `StolenControllerTest.anAgentWithAnEmptyDiskAndABlankSwitchTakesNoOrderFromIt`.

**The cost.** With three addresses, such an agent obeys no lone controller, and none of 0.1.

## The 15 seconds

**The cause.** A revocation was answered while an agent that had missed it still held a second controller's word. And a true controller that was cut off went on vouching by its old list, for as long as the cut lasted.

**The fix.** The word lasts 5 s, and is renewed after 3. A certificate's revocation is answered once every agent has its receipt, or after 6.5 s, as a token's outwaits the controllers' copies. That adds nothing to a commit, unlike a signature for each order.
From level 9, a controller that is cut off and has no leader says so in its signs of life, and its stream then vouches for nobody.

**The tests.** `StolenControllerTest.itIsNotObeyedOnceItsRevocationCanHaveBeenAnswered` and `AgentsHearOfRevocationsTest.aRevocationOutwaitsTheLeaseOfAnAgentThatMissesIt`.

**The cost.** That wait, while any agent is silent. An agent that hears one controller asks for a signature every 3 s and not 5, and that controller's orders wait if none has come 2 s later.

## Controllers that lag

**Found by** reading, and shown with real members and a real agent.

**The cause.** The wait allows a true controller 1.5 s to learn of the revocation. One whose deciding thread or disk stood still went on sending signs of life, which vouched by its old list.
And an agent notes the lowest revision at which a certificate was named. So a controller that had got only as far as a reinstatement undid the certificate's second revocation.

**The fix.** From level 9, heartbeats carry the revision of the list's last change. A controller that hears of a later one than it has says that it is cut off, until it has caught up.
An agent lets no list reinstate a certificate that another open stream names at a later revision.

**Turned down,** on paper: taking every lag for a cut, since under overload all agents would ask for signatures at once. And keeping the highest revision on the agent's disk, since a restore takes revisions back.

**The tests.** `AgentsHearOfRevocationsTest.aControllerThatLacksARevocationVouchesForNobodyUntilItHasToldOfIt` and `StolenControllerTest.twoControllersThatLagDoNotUndoItsSecondRevocation`.

**The cost.** A few bytes in each heartbeat. Until it is revoked, a thief that claims a huge revision can make all agents ask for signatures.

## Every cluster of two or more

**The cause.** The agent guessed from three things whether a cluster was large enough to ask: what controllers had said of their number, how many addresses it had, and whether its switch's mark was sealed. Each guess let a thief through.

**The fix.** It now always asks, also in a cluster of two, which has no majority without both. Only an operator can say that there is one voter, by `--lone-controller`. No word of controllers turns the check off any more, which deleted the counting of voters.
So `cluster remove` refuses to leave one voter while an agent lacks that option, and `cluster status` has an alarm if an agent has it beside three.

A controller that is loading its ledger vouches by the other voters' lists, and may hear only the thief. It can't be made to wait, since agents depend on it while one controller of three is down. So a voter's revocation is answered only once every other voter has it in its own list.

**Turned down.** Demanding the option in every cluster of one would close the last case below. But every such installation of 0.6.0 would stop taking commits at its upgrade, and so would each new one that follows that manual.
A single address therefore still stands for a cluster of one, until the agent is first told of a second voter. It notes that on its disk for good.

**What is left.** An agent with a single address that has never been told, because its disk is empty or it was away while the cluster grew, obeys whoever has a certificate at that address. It is in just the state of a new agent in a cluster of one.
A certificate that its controller has replaced is no longer known as a voter's, so its revocation waits for a majority only.

**A hole in the first fix.** The revocation waited for the other voters only if the controller that answered had heard the holder since its own start. A stolen machine is usually off, so one restart was enough for a 200 while a voter lacked it.
A voter that has not been heard now counts as the holder. With two such voters, an agent's revocation gets that 503 too. The certificates in `acquaintances` would avoid that, but they miss a renewal.

**The tests.** `StolenControllerTest` has an empty disk, two addresses, and one address after a second voter. The last two fail if the policy is made to obey one controller alone. `MembershipApiTest` has the refused removal and the voter that lacks a revocation.

## An agent that is away when the cluster shrinks

`cluster remove` looked only at the agents that were connected, so one that was away came back to a controller that it would not obey. An agent that has served and is away now counts as lacking the option, unless its switch is evicted.
The second half of `MembershipApiTest.theLastVoterButOneStaysUntilTheAgentsWouldObeyTheLast` failed without that.

## Why the agent with one address stays

Take a new agent in a cluster of one, and an agent with an empty disk whose single address leads to a thief. Both have the same flags and no state, and the thief has all that the honest controller has. The first must obey, so only something that is stored elsewhere could stop the second. These places were weighed, and none was built.

| where | why not |
|---|---|
| On the switch, in an entry or in its database | A machine that loses the agent's disk loses those with it, so the usual case would stay |
| At the neighbours' agents | A blank switch opens no link before a controller has told it to, so it can't tell a neighbour from a host |
| In a certificate that was issued beside several controllers' | Existing certificates lack it. And a cluster that has certificates for three controllers and runs one, as before it grows, would stop |
| In the flags, by demanding `--lone-controller` | It closes the case, and stops every installation of one controller that follows the manual of 0.6.0 |
| Refuse to grow from one voter while an agent is away | It does nothing for an empty disk. After a restore to one controller, a dead switch would keep the cluster from getting its voters back |
