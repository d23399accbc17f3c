# An agent that had failed once stayed dead in a shared process (S8)

**Found by** the review of `9aeba45`.

**How it showed.** One fence file could not be written during one failover. That agent stopped, as it should. Its process ran on for
the others, so no supervisor restarted it, and commits on its switch were refused for good.

**Fix.** A failed `Station` connects again after 2 s, as the same agent, so it yields to a successor as after any other
[reconnection](who-has-the-switch.md). One that never stored a generation yields to any agent that has appeared in the fence file since it failed.
A process with some agents demoted and the others failed used to exit with 1, and its restart took every switch back. It now goes on trying.

**Tests.** `HostTest`: `anAgentThatSharesItsProcessServesAgainOnceItsDiskDoes`, and the one after it. The review's script exits 0.

The first try read a fence file that had been swapped for `/dev/full` until the heap was gone, so only a regular file is read.

**Cost.** None that was seen. The error is logged once, until it changes or the agent has served.

**A second reader** spoiled one agent's fence file during two failovers in a row, and then started the next process while it was still spoiled. The switch was served again each time that the file was back, and the old process exited.
