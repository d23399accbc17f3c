# A host without a `mac` gets half of its answers to ARP (3-T103)

**Found by** a model checking the promises, on Open vSwitch's user-space datapath.

**How it shows.** At 80 requests a second, under a third were answered once the burst was spent. At 40 all were. The manual promises 100.

**The cause.** The agent's copy of a request passes the same meter as its answer, and first. It is the sibling of [3-N9](openings-starved-arp.md).

**Not mended, and not tried.** The copy needs a meter of its own. That is a new form of a slice's entries, which takeovers must recognise. Worse bugs took the time.
Doubling the meter's rate would change no entry, but a flood would still leave the answers nothing.

**The test.** `EdgeAdmissionTest.aHostThatIsLearntGetsItsWholeBurstOfAnswers` is expected to fail.
