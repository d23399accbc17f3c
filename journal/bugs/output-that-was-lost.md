# A command exited with 0 though its output was cut off

**Found by** a tester.

**How it showed.** On a full disk, `hitless get shop --source > shop.yaml && hitless apply -f shop.yaml` applied the first 4,096 bytes of the file, and packets were dropped.
`token create > file` lost the secret, and `watch | head` never ended.

**The cause.** Java's writers swallow errors, and nothing asked them.

**The fix.** An operator's command that would exit with 0 asks, and exits with 7.

**The test.** `TrueExitCodesTest`.

**The cost.** A new exit code. `hitless watch | head` ends with it too.

**A second reader** saw `watch | head -1` end with exit code 7 on a real cluster. A full disk was not tried again.
