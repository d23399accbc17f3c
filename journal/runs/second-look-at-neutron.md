# A second look at the Neutron driver, and at four fixes

A model that wrote none of the product read [the driver](../../docs/neutron.md), and tried its suspicions on Debian's Neutron with Linux hosts on Open vSwitch's user-space datapath.
It had five cores of a crowded machine. "Held" means only that these runs saw nothing. The scripts were for one use, and are not in the repository.

## What it found

| id | what happened | state |
|---|---|---|
| 9-N1 | **A network lost all its rules** (P230). A port got a new address while its host's agent was away, so that change stayed refused. A machine with a new profile then booted elsewhere, which renamed every rule. The driver halved the refused edit and committed only the removals, so hosts on healthy switches were cut off | Mended in `c5ea8e1b1` |
| 9-N2 | Neutron stores a MAC address as it was typed, such as `FA-16-3E-00-00-0A`. The cluster refused that port | Mended in `c5ea8e1b1` |
| 9-N3 | After that fix, a deleted port whose removal was refused could gain access, since a changed rule no longer left its profile out. Only the model below showed it | Mended in `0b89eb7bc` |
| 9-N4 | A change that Neutron takes back while its commit is on its way comes into force after the second call has returned, and is then undone (P231, P232). It was found by reading, and shown only against a stand-in for the cluster | [Mended later](../decisions/neutron-fence-and-sample.md) |

The first fix also made P235 weaker than it was. A port whose change waits for a switch keeps its old addresses, and the new rules judge it by those. A rule that had to shrink and couldn't is taken out for all ports.

## The driver's runs

Each ran as `python3 -m testing.neutron NAME`, with the default `timeout` of 30 s and no periodic sweep. An agent was made absent by SIGSTOP.

| case | driver | verdict |
|---|---|---|
| 19 unusual rules, 11 unusual subnets and 4 unusual ports, then three idle passes | before the fixes | 9-N2. The rest was taken, apart from one rule that Neutron refused, and the idle passes committed nothing. No packets were sent |
| A new address beside an absent agent, then a new profile | before, and after each fix | **Failed** with 9-N1, and held afterwards |
| New groups for a port whose agent is absent | before | Held |
| Six callers change ports and rules while two hosts talk | before | **Failed by the script's mistake,** since it had not allowed the conversation's UDP |
| The same, with UDP allowed | after each fix | Held. No question was lost, and each rule was in the file, or gone, when its call returned |
| On a switch that drains: new groups, and a port turned off and on | before | The port can't come back during the drain. The manual says that none can be added there |
| On a switch that drains: a new address, MTU and subnet, and a migration away | after the first fix | Nothing was refused |
| An address is changed and reused in an operator's confirm window | before | Both changes outlasted the rollback |
| An operator's rollbacks, with and without `--overwrite`, a deleted tenant, a nameless rule and `paths` | before | Held |
| A second address, in a subnet without DHCP | after the first fix | The host still got its lease |
| Beside an absent agent: a deletion, an evacuation, a new MTU and new profiles | after the first fix | The other hosts lost no packet. Behind the refused MTU, a call for a port on a healthy switch ran out of time after 31 s, and logged that |
| Fifteen new ports of three networks wait for an absent agent | after the first fix | A port of a fourth network took 15 s to become `ACTIVE`, against 0.3 s |

**A model.** `Pass` also ran against a stand-in for the cluster, with random networks, one to three changes and five kinds of refusal. A judge of its own looked at every state that was committed.
The first 4,000 cases found 9-N3. After its fix all of 20,000 cases converged, and the only packets that passed wrongly were those of a port that still had its old address.
No other port lost a packet beside an absent agent or in a confirm window. In about 60 cases one did, behind a full table or repeated refusals. Three of those were read, and each had a rule deleted while another was added.

**Not tried:** a failover or a restore under concurrent callers, a dark host, the kernel datapath, and a real full table.

## Four fixes of wrong answers

These ran on `2ee859c19`, in labs made by `hitless lab up --dataplane ovs`. A restart was announced by the bridge's key, as `hitless-restart-ovs` does it, and the command itself was not run.

| case | verdict |
|---|---|
| An announced restart, while two controllers are restarted in turn, and then all three with the daemon away | Held. No commit passed until the restart had ended |
| An edge that has missed a commit returns during it | Held in three runs. It kept its old stamp, and took the new one afterwards |
| The next commit, in those three runs | In two it stayed `COMMITTED` for about 20 s or more. In the second, `status` showed that the blank switch's only link had not answered yet. **Why it took so long was not traced.** BFD was flapping on all of that idle lab's links |
| A guard is added during a restart of 2 s, and the controllers then stop | Held. Without the guard the same packets passed. Two earlier tries had no such control, and prove nothing |
| `cluster remove` down to one voter, with the agents away | Held. It was refused until each switch was evicted |
| `EndedLeases` | Only read, with no find. [The other reader](second-look-at-0.8.0.md) tried it, and judged the arguments for K11 and K12 |
| The subnet that `NetworkCommitTest`'s host was given | As strict. That subnet has no DHCP, and the assertions are the same |
