# A command exited with 0 though its output was cut off

**Found by** a tester.

**How it showed.** On a full disk, `hitless get shop --source > shop.yaml && hitless apply -f shop.yaml` applied the first 4,096 bytes of the file, and packets were dropped.
`token create > file` lost the secret.

**The cause.** Java's writers swallow errors, and nothing asked them.

**The fix.** An operator's command that would exit with 0 asks, and exits with 7. The output is now UTF-8 in any locale: in an ASCII one, other letters had become question marks.

**The test.** `TrueExitCodesTest`.

**The cost.** A new exit code. `hitless watch | head` ends with it too.
