# A rebooted switch is not always back in 5 s (U7, open)

**Found by** the review of `9aeba45`, when twelve JVMs started at once on eight cores.

**Where the time goes.** A built-in switch and its agent were restarted five times, on three cores of a machine whose load average was about 80. The switch had its rules after 2.7 to 2.9 s.
The agent's JVM needed 1.7 to 2.0 s to reach its switch, and 0.5 s more to be ready to claim it. Streams and admission took 0.2 to 0.4 s, and the survey and the first write 0.2 s.

**The system's own waits**, by the code:

| wait | for a rebooted switch |
|---|---|
| For all streams and the rehearsal, before a takeover | Skipped, since the switch has had no master |
| For the switch's socket; for a controller after a failed dial | 100 ms; up to 600 ms. Neither grows |
| For the old instance to prove dead (`HolderSearch`) | None if its streams have ended. Up to 1.6 s if one is still open, and 0.4 s if a controller is down. Without it a clone would be admitted |
| For `--refill-rate` | Only when many rules are missing at once. It keeps refills from starving commits |
| For the rehearsal, which takes the only disk thread of a lone agent | The 0.5 s above |

**What failed.** The rehearsal was given a thread of its own. The agent was then ready 0.2 s after it had reached its switch, and waited that much longer for its streams, whose
handshakes had been running meanwhile. Five more restarts took 2.7 to 3.4 s, so the change was not kept.

**Why it stays open.** The rest is a JVM's start, which takes as long as the machine gives it. Only the agent can write to its switch, so nothing bounds that time.
