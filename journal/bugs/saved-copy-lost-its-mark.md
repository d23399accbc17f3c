# An editor's white space made an outdated copy pass (3-T72)

**Found by** a model testing the clients, at `a963ec6e`.

**How it showed.** A copy whose mark was indented, or had no-break spaces, undid a later deny. The unchanged file with CRLF confirmed a window.

**The cause.** The YAML reader takes all three, and `CopyMark` took none.

**The fix.** The mark may have any spaces, and two texts are alike whatever their line ends and no-break spaces. The digest is as it was, so earlier copies stay valid.

**The test.** `FileCommitTest.aCopyIsKnownHoweverAnEditorHasSavedIt`.

**The cost.** None.
