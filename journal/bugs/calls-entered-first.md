# A crash lost refusals and unanswered calls from the audit trail (K28)

**Found by** the review of `9aeba45`. This is what [the first fixes](commits-missing-from-the-audit-trail.md) left.

**How it showed.** A refusal was answered before its entry was on a disk. A call that died with its controller had no entry, though it could take effect. An administrator's call was carried out and answered while no disk took its entry.

**The cause.** A call had one entry, written at its end, and only a success waited for it.

**The fix.** One rule for every call that may change something.

- An entry `BEGUN` is on some controller's disk before the call is begun. The token is checked again after that wait.
- The entry with its outcome is on one before any answer but a 503. The two share a `callId`, and `hitless audit` shows only the later.
- A slow disk's entries go to all other controllers at once, and not in turn. At most 256 are on their way to each, since a flood of calls makes a disk look slow too.
- A denial's answer waits for its entry without holding a thread. Strangers can cause those, so they have their own writer, which rests nine times as long as it works, and 200 ms at most. They shared the commits' writer before.

**The tests.** In `AuditTrailTest`: `aRefusalsEntryIsSafeBeforeItsAnswer`, `aCallIsInTheTrailBeforeItHasAnOutcomeAndOnlyOnceAfterwards`, `nothingIsChangedWhileNoDiskSaysWhoAsked` and `aDenialWaitsForItsEntry`. Each fails without it.

**What it cost.** One more shared sync before each change, which counts against `timeoutMs`, and one before each refusal. Up to 512 MiB more disk, in `begun.jsonl`.
While no controller can write its trail nothing can be changed, not even a token revoked. Before, an administrator's call was let through in case it dealt with the disks, but no call frees a disk, and one that hands over or removes a controller needs only another's.
Small commits, one after another, took a median of 45 and 47 ms, against 41 and 55 ms before, on a busy machine with a quick disk.
The entry has a new field, which the release before ignores, so none of this waits for level 5.

## What is left

- **A denial on a disk that takes nothing, or in a flood.** The call has happened once it has arrived, and no answer undoes that: with a 503 it would be missing from the trail just the same. To hold the answer for ever
  would let strangers take all memory, and to copy the entry would let them reach every disk. `denialsThatTheDiskCannotKeepUpWithHoldUpNoOtherEntry` is expected to fail in that.
- **An automatic rollback** has no caller to hold back. Its entry is now written at once, where it waited up to 200 ms. The commit that asked for it is in the trail, and the rollback is in the ledger's history. `anAutomaticRollbackIsOnADiskOnceItIsMade` is expected to fail in that.

**A second reader** made 262 commits, refused commits and tokens beside a flood of denials, made `begun.jsonl` hang at one controller and then at two, and killed all three. Every answered call had both its entries, and none took effect without the first. In an earlier run with all three hanging, every call got a 503. A kill leaves the kernel's cache, so the syncs themselves were not tested.
