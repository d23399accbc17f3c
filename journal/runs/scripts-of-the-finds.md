# The scripts that showed the bugs of 0.3.0, run again

Models that tested `9af0c8e3` left 109 scripts, each of which exits with 1 while its bug shows. A model ran each once at `1099fa37`, and 17 of their variants, two labs at a time on five cores of a busy machine.
The ids are written without their `3-`.

| outcome | ids |
|---|---|
| The bug is gone | A1 to A13; D1 to D4, D6 to D9; E2 to E5, E7; F1 to F12; J1 to J5, J7; L1 to L9; N1 to N6, N8 to N16; O1 to O11; Q1 to Q4; R1 to R8; X1 to X4, X6 to X9; E1 after a reboot |
| It shows, and is a known issue | J6, which is C7. N7, through a router with an MTU of 1,400. X5, with the agent in another network namespace, which [was mended afterwards](../bugs/kernel-shares-its-fragment-store.md) |
| Exit 1 by the script's mistake | E1 on a bridge that is made again. It counted the link's own BFD as a tenant's packet. A copy that tells them apart passed |
| Exit 2, and an adapted copy passed | D5 read why the start waits only after the force had lapsed. E6 looked for zones where they no longer are. J1 with `short` expects a refusal that K14's fix has removed, and none of 20 packets met the refused rules |

Three more scripts are loads under faults, with checkers of their own. That of listeners passed. The other two flagged reads of tenants that had been rolled back to a deleted version, which their models don't expect to be deleted.
With that corrected, both passed with the same seed at `6e60e937`: one with 2,298 requests, in 90 s where it had run for 130, and one beside 200,805 packets.

**Run again at `6e60e937`,** and passed: A1, A3, A4, A5, A6, A7, A9, A12, E2, F1, F7, F9, F10, J1, N1, N2, N3, N4, N5, N9, N10, Q1, R1, R2, R4.

**Not run:** the controls, the variants `kernel` and the remaining ones of `ovs` and `explicit`, and anything on a later build.
