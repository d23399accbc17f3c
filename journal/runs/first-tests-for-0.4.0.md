# Testing 0.3.0 again, and the first fixes of 0.4.0

Six models tested real processes on a very busy machine, with scripts of their own that are not kept here. Each find has an entry under its id, or in the entry of the fix that it broke.

## Clients' requests against the promises, at `9af0c8e3`

Built-in switches, on three cores. "Held" means only that the check saw nothing.

| run | result |
|---|---|
| Three loads with three or five voters, losses of power on ext4, partial cuts, empty disks and expiring request ids (seeds 4110002, 4110004 and 4110005) | Held: 2,419 versions, 434 refusals and 33,518 probes, none excused. The checker noticed a forged read |
| A random walk of 34 changes of members and faults (4110003) | Held, over 800 commits |
| Eleven partial cuts of 20 s | Commits went on. With nobody able to dial the leader's ledger port, most tenants waited 11 s |
| Cases aimed at the start gate, members, clocks and quotas | Six bugs: 3-T11 to 3-T14, 3-T16 and 3-T17 |
| The audit below | **Failed**, with 26 `needless-503`, 8 `no-outcome` and 5 `members`, and nothing against safety. The judge of members seems to expect three. The 503s were [looked into later](five-voters-and-the-long-upgrade.md) |

```sh
python3 -m audit.load --seed 4110001 --seconds 120 --quick-compiler --rate 15 --probe-rate 400 --lab-option=--controllers=5 \
  --faults power,cut,isolate,kill,kill-two,kill-all,cut-switches,zombie,empty-disk,old-disk,handover,late-request,lost-answer,agent-kill
```

The clients and Open vSwitch gave eight finds, and the operator's tools seven, of which one was found twice.

## Breaking the fixes

| part | finds | held, once each | only read |
|---|---|---|---|
| Ledger, upgrades, restores | Three regressions and two gaps | 0.3.0 to 0.4.0, back, forward and the raise: 2,361 commits, and none of 8,510 probes lost | 3-L1, L5, L6, L8, L9, D9, A2, N13, O3, O5, O9 to O11 |
| Rollouts, underlay, input | One regression | Six more cases of 3-R3; a silent spine through a drain | Evictions, 3-L2, D2, F5, F6, F11, R6, R8, A3, A5, A10, J5 |
| Agent and Open vSwitch | Five regressions and one gap | The same upgrade with Linux hosts in user space and one controller: no packet or connection lost | Link proofs, most of adoption, hosts' addresses |

The fixes of `apply`, `rollback`, network files, shared zones and moves have not been tried by a second model, nor have the mends of these finds.

With all fixes in, `python3 -m audit.kernel --from` a build of `9af0c8e3` lost none of 12,309 packets, in one run.

## Leads that nobody has settled

- A commit's record that a cut delays may land after `cluster hold` was answered.
- A restart behind a one-way cut may shut the leader out, since checking a certificate needs a call back.
- After an automatic rollback, `status TENANT ID` once still called the undone version in force.
- A paused agent with a disk of its own, which has been replaced, may refill a restarted switch with old rules.
- The Java client's `await` may give `Refused` for an id that is still on its way.
- An old fabric file can change a `datapathId` without `--yes`.
- A refill sets the opener's bit in a series from before the raise. No loss was seen.
- A rollback to an interface that is gone may ignore its replacement's `ofport_request`.
- With syncs of 600 ms, the first commit after a leader's crash took 32 s.
- Ratis 3.3.0 may begin elections under another lock than it answers votes.
- `scripts/fuzz` fails on a cold Maven cache, and `Ipv6FramesFuzzTest` covers only level 6's tracker.
