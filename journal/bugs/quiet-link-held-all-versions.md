# A quiet link anywhere held up every old version with `towards` (K37)

**Found by** reading [the design of the sweeps](../decisions/sweeping-the-underlay.md), and then shown in a core.

**How it showed.** A link of an unused leaf lost BFD and kept its carrier. For 12 s no tenant's version was collected early, so a commit that needed the room could be refused.

**The cause.** The first sweep after any change of routes covered every link, the quiet one too, and no other could begin beside it.

**The fix.** The owner keeps the plans since the routes were last steady, up to 16. A request whose routes are the same in all of them, at its sources and at every switch that its sweep passes through,
gets an ordinary sweep at once. Only the others wait for the whole one.

**The tests.** `QuietLinkTest`, whose first case failed without the fix. Its second guards a link that the routes have just left.

**The cost.** Those plans' memory, and a comparison of them on a worker for each sweep in those 12 s.

**What is left.** A new owner doesn't know the earlier plans, nor does any once a switch has shown other routes than it confirmed, or has been added. Then a frame may be in the quiet link for all that it knows, and collecting would drop it.
Handing plans over would not help after a crash. A tenant whose own routes changed waits for the whole sweep too. `QuietLinkTest.norDoesAnUnusedOneAfterAHandover` is expected to fail.
