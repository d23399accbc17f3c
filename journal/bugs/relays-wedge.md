# The lab's relays stopped passing connections, for good

**Found by** the check of the promises under load.

**How it showed.** On a very busy machine, three labs with relays lost their leader within minutes of each other. The controllers answered at their own ports.

**The cause.** To tell which controller dials, a relay read the kernel's whole table of sockets, once for each connection. When that took longer than a
caller waits, the caller dialled again, the table grew to 12,000 rows, and every lab on the machine slowed further. What began it was not found.

**The fix.** Connections that wait together share one reading, and a caller that has hung up is not looked for among the processes.

**The test.** `SharedReadingTest`. It shows the sharing. The collapse itself has not been brought on again on purpose, before or after.

**The cost.** A connection may wait for the end of a reading, and then for its own.

**A second reader** read the change and its test. No connection gets a reading that began before it asked, and one whose caller is not found is still subject to every cut. The collapse was not tried.
