# A few of a bystander's datagrams were reordered on the kernel datapath (3-T83)
<!-- topic: Bugs -->

**Found by** `audit.kernel`, in the whole check at `d9934316`.

**How it showed.** 9 of the neighbour's 2,583 datagrams arrived out of order in two steps, and about as many of each other tenant's. None was lost, mixed or stale. Two other runs of nearly the same code, and one of 0.5.0, passed on as busy a machine.

**The cause** is not known. The sender keeps to one processor, and no link was reported down, so cached flows may have been dropped. The guest keeps no counts from those steps that would show it.

**It is open.** No fix was tried.

**The test.** `audit.kernel` names this bug if under 1% of a step's datagrams are reordered, and still fails above that.
