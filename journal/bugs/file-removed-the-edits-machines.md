# An ordinary file removed every machine of edits (ED5, ED6, ED7, ED10)

**Found by** a model that tested release 0.9.0 on real processes.

**How it showed.** Files were applied with no warning, and left none of 20 machines. One followed a copy with an anchor, one had the words "by an edit" in a comment, and one was the copy of an earlier version. A fourth put a deny back below an allow, after an edit had put it first.

**The cause.** Whose an item was depended on the comments that the last author had left, and a file that is written afresh forgot them. A search for three words passed for proof that a file knew of the edits. Any version's copy got the mark of the present one. Rules were compared without their places.

**The fix.** `KeptEdits` [passes the facts on](../decisions/whose-an-item-is.md) from each stored file to the next. A file with a base must share a parsed item with the present one. An earlier version's copy has a mark of its own. `RuleOrder` refuses a file in which another rule passes an edit's.

**The tests.** In `MachinesTest`: `machinesStayTheEditsHoweverACopyIsRewritten`, `noWordsInAFileOfRulesPassForAKnowledgeOfTheMachines`, `anEarlierVersionsCopyKeepsTheLaterMachines` and `aRemovalStaysTheEditsThoughAFileHasAgreedWithIt`. Also `EditsTest.aFileMayNotPutARuleBackThatAnEditHasMoved`.

**An earlier version's text from the API** at first had no mark, and with the present `baseVersion` it still removed the later machines. No commit can tell it from a text from which they were taken on purpose. So the API now ends such a text in a comment, if it has edits and differs from the present file. `EditApiTest.anEarlierVersionsTextKeepsTheLaterMachinesWhateverItsBase` shows it.

**The cost.** A file can no longer take an edit's item over by repeating it. A copy of a tenant with edits is parsed twice more. A command of 0.9.0 still marks an earlier version's copy as the present one.
