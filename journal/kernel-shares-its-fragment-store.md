# On the kernel datapath, one tenant's lone fragments stop another's fragmented datagrams (3-X5)
<!-- topic: Bugs -->

**Found by** a model testing with Linux hosts, at `9af0c8e3`.

**How it shows.** One tenant sent a few thousand first fragments whose rest never came. Another tracked tenant then got 0 of 20 allowed datagrams of 3,000 bytes, and 20 of 20 small ones.

**The cause.** `ct` reassembles in the network namespace's queue, which all zones share, up to `net.ipv4.ipfrag_high_thresh`. Its 4 MiB were full at 1,676 fragments, and Linux keeps each for 30 s.
[The agent's bans](fragment-floods.md) watch only the user-space store. IPv6 has a like queue, which was not tried.

**It is open,** and no fix was tried. The kernel names no zones there, so each tenant's fragments would have to be counted or metered before `ct`.

**The test.** `python3 -m audit.kernel` ends with such a flood, and says whether the bug showed.
