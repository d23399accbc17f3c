# An edit damaged its file, and a file could not name what edits had brought (ED13, ED14, ED15)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** After one edit, a file that was indented with no-break spaces was no longer YAML. Files with a closing `---`, or a comment at a rule's dash, lost their comments. A rule that named an edit's group was refused.

**The cause.** `PartReader` measured indentation differently from the parser, and gave up on such layouts. A file was read before the items of edits were added, by the controller and by the command.

**The fix.** `PartReader` counts no-break spaces, and keeps the end of the document, a dash's line and a heading's comments. A file is read with what it keeps, including `absent`. The command asks for the tenant's file if a name is unknown.

**The tests.** `EditsTest.noBreakSpacesCountAsIndentation`, `EditsTest.noEditLosesACommentOutsideItsItem` and `MachinesTest.aFileMayNameWhatEditsHaveBroughtAndTakenAway`.

**The cost.** For a misspelt name, `apply` and `plan` wait up to 3 s for a cluster before they report it.
