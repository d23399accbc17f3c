# The load audit of 0.9.0

A model that wrote none of the features ran [the audit under load](../../docs/audit.md#overlapping-faults-under-load) on five cores of a crowded machine. It mended two of the bugs that it traced.

## The earlier failures

| seed | loss | cause |
|---|---|---|
| 81009 | 201 probes from the 39th second | A spine without an agent kept its link to a returned leaf closed (9-T8) |
| 81009 | 15 packets of connections from the 47th second | [A spine left while a mute leaf sent through it](../bugs/routes-beside-isolations.md) |
| 81002, 81005 | Two and six packets, up to 1.8 s after a leaf's return | [A refilled spine had no route to it until the next plan](../bugs/routes-beside-isolations.md#a-returned-leaf-waited-for-the-next-plan) |
