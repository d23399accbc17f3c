# Edits grew a tenant that could no longer be compiled or read (LI2, ED4)

**Found by** two testers, at `9596a51bd`.

**How it showed.** Edits took a tenant with one rule to 8,320 machines on 130 leaves, and a deny was then refused as "too large to compile". With 180 rules that list a group, or 250 and fewer machines, a new owner could not even read the stored file, and refused every removal.

**The cause.** An edit compiles a sample, which met neither cost. Both costs were also overstated. `GroupRules` foresaw an entry for each switch and machine before neighbours were joined, and `SelectionReader` copied a group's members for each list.

**The fix.** Lists share their groups' members, and only addresses without a neighbour are foreseen as entries. `EditableFile` and `WholeEffort` estimate the whole file's effort, and the edit that would pass the limit is refused. Stored files, rollbacks and removals have twice the limit, and denials half as much again ([the decision](../decisions/taking-access-away.md)).

**The same mistake elsewhere.** A file's endpoint with a name of over 1,024 characters was accepted, and the first edit wrote it as a key that YAML refuses. It is now written after a question mark.

**The tests** are `LargeTenantsTest` and `TakingAwayTest.editsStopAtTheLimitOfTheCompilerWhereAccessCanStillBeTakenAway`.

**The cost.** Once in some hundreds or thousands of edits, the whole file is read to measure it. A file that only removes can hold a worker twice as long as another.
