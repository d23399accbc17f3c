# A flap of BFD got an isolation refused

**Found by** `IsolationIT` on Open vSwitch, in a whole check of `0ac2c3de8`.

**How it showed.** The second `switch isolate leaf-4` was refused, since that leaf was "the last way" between two others, in a fabric where no link had failed.

**The likely cause.** That takes several links which are reported down at once, and BFD is known to flap on the user-space datapath. The lab's logs were not kept, so this is reasoned. The request was judged by that one moment, as in 0.9.0.

**The fix.** While some link is down by BFD, a request that would be refused is looked at again for up to 3 s. Other administrative calls at that controller wait behind it.

**The test** is `LastWayTest.aFlapOfBfdOnTheOtherWayDoesNotGetAnIsolationRefused`, which failed first. `IsolationIT` is unchanged.
