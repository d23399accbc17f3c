# A reply could open a TCP connection (K8)

**Found by** the review of `9aeba45`.

**How it showed.** With `replies: true`, a SYN from the server's port reached any port of the client that no `deny` named.

**The cause.** Rules could not see TCP's flags.

**The fix.** A match can say `opensConnection`, which means SYN without ACK. The compiler judges such a segment as if no allow had `replies`, and adds a rule
where that gives another verdict. Asking for ACK on the reply's own rule would have saved that rule, but it drops the bare RST of a server that has restarted.

**The test.** `FilterHolesTest.repliesOpenNoServiceOfTheClient`, and the model of `CompilerTest`. `OpenVswitchTest` sends a SYN through Open vSwitch,
and `OperatorIT` through the built-in switches.

**The cost.** One more rule for each pair and TCP port with replies. The field needs format level 5: below it a controller refuses it, and `plan` and `apply`
compile as before, with a warning. The priorities of a file's allows and denies have changed, so the first apply of each file rewrites those rules.

**A second reader** sent 26,000 frames, whole and in fragments and with eight sets of TCP flags, through 13 random files on Open vSwitch and the built-in switch. Each arrived or was dropped as the file says. Overlapping fragments were not tried.

**Another** applied a file at level 4, with no, one and all controllers of this release. It committed with the warning, and every controller refused the field itself. At level 5 that reader found [a hole](level-from-a-ping.md).
