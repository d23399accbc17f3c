# Three characters in a source stopped controller after controller (3-A1)

**Found by** a model testing the clients.

**How it showed.** A commit stored the source `"\x`. The next plan of that tenant stopped its owner, and then the next owner.

**The cause.** The search for the last network file parses stored sources, outside the guard around the compiler. It caught only `YAMLException`, and the parser lets
`NumberFormatException` and `IllegalArgumentException` out.

**The fix.** `YamlValue.parse` turns every exception of the parser into a mistake of the file. That also covers sources that are stored already, and the command line.

**What we didn't do.** Refusing the call of any job that fails would record a damaged store as `INVALID`, which ends an automatic rollback for good.

**The test.** `NetworkCommitTest.aSourceThatBreaksTheParserIsPassedOver`, and `AnybodysTextTest`, which has a fuzz target for stored sources.

**The cost.** None.
