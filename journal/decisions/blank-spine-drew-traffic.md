# A link that comes back is avoided until the far agent says that it has routes
<!-- topic: Agents and switches -->

**The problem.** A spine was killed and started again under 250 probes a second. A few were lost at the kill, and about 60 some 9 s later. Its neighbours found the link live as soon as a frame came over it, which was its new agent's first question.
Its routes came only after a survey and a dozen rounds. On Open vSwitch, BFD comes up even sooner, with the daemon.

| option | verdict |
|---|---|
| Controllers take routes off a dead spine, and put them back in order | They do. But they may be down, or believe that a spine which came back quickly still has its routes |
| Turn BFD off until there are routes | Its setting is in the database, and outlasts the restart |
| A blank switch answers its links' questions as closed | Controllers plan no routes over closed links, so it would never get any |
| An entry that answers only while there are routes | 80,000 more entries, to help only while the far agent is dead |
| **The agents tell each other** | Chosen. Two frames for a link that has failed, and none otherwise |

`ReturningNeighbours` keeps a link that has had any fault among those that routes use only as a last resort, and asks over it. The far agent answers once its last order of routes is in the tables. A new agent reads from the entries what was avoided.
If all links of a switch fail at once, it was that switch which stood still, and it avoids none.

| probes lost | at the kill | at the return |
|---|---|---|
| The built-in switch, before | 60 in all, over 9.7 s | |
| After | 4, in 30 ms | 0 |
| Open vSwitch, after | 8, in 40 ms | 0 |

**What is left.** A neighbour whose own agent is down uses the link as soon as BFD is up. That was [mended later](../bugs/blank-spine-draws-traffic.md).

**The built-in switch imitates BFD.** The real thing would be four million frames a second at full size. A switch that is paused or switched off tells its neighbours after 60 ms, and a cut end does at once. So a lab shows what happens after a failure is noticed, and only Open vSwitch shows how soon that is.

## Two more faults, which starved Open vSwitches showed

With a dozen daemons and three controllers on three cores, BFD sessions flap all the time.

- **A cut with no controller lost 123 probes, for all of its 3 s.** We suspected the new mechanism. The tables showed three equal layers instead: every link was held back as flapping, and the search preferred anything to such a link, also for a detour. Detours now take one as they take a draining link.
- **No switch got its shortest routes in two minutes.** Some session flapped every 3 s, and each flap began the rounds again. A change that is getting on is now finished first. And a link that fails while it is held back changes no route unless it stays down for 2 s.
