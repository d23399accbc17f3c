# A file of 311 KB filled a heap of 6 GiB (3-A3)

**Found by** a model testing the clients.

**How it showed.** 6,000 rules shared, by an alias, a list of 4,000 patterns that match nothing. One dry run ended the owner.

**The cause.** Each pattern kept a warning, and paid no `Effort` for it.

**The fix.** Ten warnings are kept, and each pattern is paid for. A search for whatever else is kept unpaid found more:

- Endpoints were all read before any was checked. A repeated one is now refused at once.
- The text of a list, stateless replies, and the kinds of traffic between two endpoints were paid for too little, or too late.
- The parser copies `%TAG` directives into every document and tag. A megabyte of them had not been read after six minutes. They may now have 200 characters. Refusing them all hid stored files that had one.

**What we didn't do.** A bound on the nodes that aliases expand to would refuse files with many aliases of a long list, which compile well.

**The test.** `AnybodysTextTest`.

**The cost.** A file may name 500,000 ports with replies, and a million without. It was two million, which no policy could hold.
