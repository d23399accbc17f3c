# Fuzzing, and how long the fault tests let a commit take
<!-- topic: Testing -->

Only OpenFlow and frames had a coverage-guided search. The API had 600 requests drawn from its schema, the agent 400 rounds of
flipped bits, and the disk seven hand-picked damages, none of them to a backup.

| choice | instead of | why |
|---|---|---|
| The API is fuzzed through a real controller, with TLS | its parsers alone | About 900 requests a second is enough, and the one bug found was in the routing, which no parser sees |
| A damaged member rejoins two healthy ones | a member alone | A log that is cut short looks like an old disk. Only the others can tell, so only then can the test demand every record |
| An input names a kind of file, a harm and a place | the file's bytes | Checksums would stop every input at the first branch |
| `./check` replays inputs with Jazzer's hooks off | a JVM for each test class | The hooks instrument all that is loaded after them |

The disk's target manages one input a second, since each is a start and a catch-up, and RocksDB's native code gives no
coverage. It is little better than random damage.

The worst find took under 1,638 inputs: a backup whose manifest was cut at byte 153 was restored as an empty ledger.
Snapshots had had the same bug, and were guarded by the index in their folder's name, which a backup lacks. A list of
checksums would catch more, but a survivor's snapshot serves as a backup too, and has none. So a restore now demands that the
manifest lists every table file in the folder.

Wrong guesses: the first version picked a file by its place in the listing, which differs between runs, so a saved input could
not be relied on to replay its bug. And a first find, a plain-text 404 outside `/v1`, was the test's mistake.

## Deadlines

`ChaosIT` and `RollingUpgradeIT` gave commits 120 s. The second has 50 s of commits and rolls back at 25 s, so a new build
that could commit nothing would have passed. At a load average of 100 to 140 on 32 cores, its slowest commit took 1.5 s, and
that of `ChaosIT` 10 and 18 s in two runs. They now have the usual 10 s, and 60 s. On such a machine the way back still ends
after the last commit.
