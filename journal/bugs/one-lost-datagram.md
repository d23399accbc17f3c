# The kernel's guest once lost one datagram in the restart of Open vSwitch

**Found by** `python3 -m audit.kernel` in CI, at `b8faadb0`.

**How it showed.** "Open vSwitch restarted: 1 datagrams of committer lost". In that step the test deleted the sender's neighbour entry, to make it ask again.

**The likely cause** is the test. On a bare pair of veths under Linux 7.3, with no switch, one process sent datagrams while another changed the entry up to 10,000 times, a millisecond apart:

| change | sent | lost, with no error from `sendto` |
|---|---|---|
| Deleted. Both runs ended early, when `ip` quit | 157,872 and 1,446 | 73 and 0 |
| Voided, with `nud none` | 234,031 and 236,728 | 1 and 4 |

**The fix.** The test voids the entry.

**What is not shown.** That run recorded neither when nor where its datagram died, so the product is not cleared of it. Voiding can lose one too, though at the guest's rate that should take some hundred thousand runs. The test now prints when lost datagrams left, and the kernel's counts for each port.
