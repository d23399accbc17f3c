# An older command saved a plan whose rules had lost match fields (Y16)
<!-- topic: For operators -->

**Found by** a tester who tried other projects' bug reports.

**How it showed.** The commands of 0.7.0 and 0.6.0 saved a plan from a later cluster and applied it with exit code 0. Its rules for ICMP errors had lost `connectionEnd`, and with 0.6.0 two more fields.

**The cause.** Writing an answer as JSON drops the fields that the command doesn't know. The controller took the result for the same file as an earlier release compiles it.

**The fix.** For the commands that are out, the owner refuses a saved plan that brings a rule of its file without the newer fields (`LostConditions`). A request doesn't name its command's release, so a plan is known by its form: it has a file as its source and a base, and replaces nothing.
This command refuses to show or save a rule or an attachment that has an unknown field (`LaterFields`). Other parts of an answer may have them, or every command would stop during an upgrade.

**The tests.** `OlderCommandsPlanTest` and `JsonTest`.

**The cost.** A saved plan whose rules have none of the newest fields is compiled once more, on a worker. What an older command prints with `get -o json` still lacks the fields.
