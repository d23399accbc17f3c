# A folder with an invalid file was applied (3-T34)

**Found by** a model testing the clients, at `6a131e5b`.

**How it showed.** One file named a switch that doesn't exist, and its tenant also had a change in JSON. The folder's other files were committed.

**The cause.** The dry run ended at the `CONFLICT`, before the file was compiled, and a conflict doesn't stop a folder.

**The fix.** After a conflict, the dry run is repeated with `overwrite` and no base version, only to learn whether the file is valid. The first mend forgot the base version, which a model testing it found.

**The test.** `ManyTenantsIT.anInvalidFileStopsItsFolderThoughItWouldAlsoUndoAChange`.

**The cost.** A second dry run for each file in conflict.
