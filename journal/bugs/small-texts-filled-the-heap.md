# Small texts filled the controllers' heaps (LI1, ED8)

**Found by** a tester, at `9596a51bd`.

**How it showed.** Four commits of 23 kB from an operator's token ended controllers with `OutOfMemoryError`. Their `source` had one key of 20,000 characters, which aliases repeated 48,400 times. Twenty dry runs of edits of 4 MB filled a heap of 1 GiB too.

**The cause.** Memory was bounded only indirectly. `FlowStyle` charged a key one step for each character, so `Effort` let it write a gigabyte. `ParsedFiles` kept 40 drafts for each tenant, and counted only the characters of the last.

**The fix.** `Effort` counts the characters that are written out for one file, whatever they are, and allows 12 Mi. `ParsedFiles` counts the bytes of each draft that it doesn't share with the draft it was made of. It holds 192 MiB in all, and a tenant's older drafts make way once they take a quarter of that.

**The same mistake elsewhere,** found by reading:

| where | what it took | now |
|---|---|---|
| A list of groups that repeats an alias | The name was written for each repeat, and the result had a key twice | It is written once |
| The name of a second place | It was put together again for each address | It is paid for with each address |
| The removal of a machine called `x-next-next-…` | Every shorter name was listed, which is a terabyte for 4 MB | Such an edit is compiled whole |
| Rules with `before`, and edits beside many second places | Each searched all items | `NewItems` and a map make them linear |
| `Machines.sorted`, `Machines.replacing` and `Sample` | Machines times sides, or times edited addresses, unpaid | They are paid for, and an edit of over 256 addresses is compiled whole |

**The tests** are `ParsedFilesTest`, and `AnybodysTextTest.aKeyThatAliasesRepeatIsNotWrittenOutWithoutEnd` with the four after it.

**The cost.** Each edit of a large file goes through its lines twice more, to measure them.
