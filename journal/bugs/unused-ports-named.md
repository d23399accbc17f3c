# A refused edit of the fabric named ports that nobody used

**Found by** a tester of the clients.

**How it showed.** "Ports [49, 51] of a are used", though removing the link at 51 alone succeeded.

**Cause and fix.** It listed every port that the edit changed, and now lists those in use.

**Test.** `RewiringTest.aRefusalNamesOnlyThePortsThatAreUsed` fails without it. **Cost.** None.

**A second reader** removed links, crossed them, and put new ones on an attached port and a free one. Each of four refusals named just the ports in use.
