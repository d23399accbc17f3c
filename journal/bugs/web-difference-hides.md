# The web page's difference hid rules with port ranges (3-A11)

**Found by** a model testing the clients.

**How it showed.** One rule was replaced by three, and the page showed one line with `[object Object]`.

**The cause.** Nested values were not spelled out, and the text served as the identity.

**The fix.** They are spelled out. An attachment's line now also says if it is untagged, and gives its addresses and subnets.

**The test.** `WebPageIT.everyViewShowsAtFullSize`.

**The cost.** None.
