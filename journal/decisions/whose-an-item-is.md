# Whose an item is, and whether the rules are the file's
<!-- topic: For operators -->

Four ordinary files [removed every machine of edits, or undid a deny](../bugs/file-removed-the-edits-machines.md). Each time, a fact about the stored file had been read from text that a user had written.
None of the options below was measured. They differ in what they get right, and in the format level that they need.

## Whose an item is

| option | outcome |
|---|---|
| Read each item's comment before a file is written afresh | It mends the anchor, and not a tool that drops comments |
| List the edits' items in `FileNote` | It needs level 13, so files of level 12 would need the comments as well. The list of 10,000 names would need splices of its own. The Neutron driver reads the comments too |
| **Let only the cluster decide the stored comments** | Chosen |

The stored file is the record. When a file replaces it, `KeptEdits` compares the two by name, and writes each item of an edit again that has lost its comment. Removals are passed on too, up to 10,000.
So nothing that an author does to comments makes the cluster forget, except with `--overwrite`. This works at level 12, and goes wherever the file goes: through rollbacks, deletions, trims and backups.
A comment that a user adds to an item can only make the cluster keep more.

The first plan let a file take over a rule or a removal by agreeing with it, which is convenient when the rules live in version control. It was dropped, because a copy without comments looks the same, and the next file would then undo a deny.

A program that reads the file through the API gets no mark of a copy, and the manual lets it remove machines with a `baseVersion`. That stays, but the file must share a parsed item with the present one, and a machine if there are any.
A program that sends an old version's text with the present version as its base is still believed.

## Whether the rules are the file's

Once a file's version had expired, only compiling it again told whether other changes had followed, and [any better path](../bugs/file-lost-with-its-history.md) counted as one.

| option | outcome |
|---|---|
| A digest of the rules in each `FileNote` | Every edit would hash the whole policy, or a second, incremental hash would be needed |
| The owner marks each commit that has only blocks | It adds to the path of every commit, and knows nothing of earlier steps |
| **The trim notes whether only blocks have left the history since the file** | Chosen. It reads steps that it parses anyway, and stops at the first other change |

If another change has left the history and was undone later, the file is compiled again as before.
