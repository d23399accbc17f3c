# A source that was read back lost a rule

**Found by** a tester.

**How it showed.** `get --source | apply -f -` dropped a `deny` that followed a comment which ended in a lone carriage return. It also failed for a network in YAML's brace style.

**The causes.** That character is printed as an escape, so that no tenant can drive a terminal, and the next line then belongs to the comment. Any input that began with a brace was taken for a change.

**The fix.** A network file that holds such an escape is refused. Input with the key `endpoints` is a network.

**The test.** `OperatorIT.aSourceThatIsReadBackIsAppliedAsItWasOrRefused`. **The cost.** A comment can't spell out those two escapes.

**Without the fix.** The test was seen to fail with either half taken out. Without the refusal, its one-line source is all comment and is refused as empty, so it shows the missing refusal and not a lost rule.

**A second reader** read a source back and applied it, with five kinds of line break after a comment. The two that are printed as escapes were refused, and the others kept the deny. The brace style and the odd ids were only read.
