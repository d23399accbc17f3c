# A lease outlived its `dhcp`

**Found by** a model, while [other announcements were made to be withdrawn](former-prefix-stayed-preferred.md#the-rest-of-its-kind).

**How it showed.** After `dhcp` was removed from a file, a host kept its address, router and DNS servers for up to a week.

**The cause.** The edge no longer sent the host's DHCP to the agent, and a lease can be ended only in an answer.

**The fix,** from format level 11. When a file takes DHCP from a host, the owner gives its attachment `dhcp` that has *ended* (`EndedLeases`). The edge keeps the same entry, and the agent refuses renewals and offers nothing.
That is in the policy, so it outlasts agents and follows a host that moves. Later files keep it until one is applied with `--overwrite`.

| other option, by reasoning | why not |
|---|---|
| Hear the DHCP of every attachment | It takes an entry for each, so table use would change at the raise. It would also take the DHCP of a tenant's own server |
| One entry for the whole switch | The same, for attachments that name no addresses |
| Let the agent remember | The next agent would not know |
| Tell the host unasked | Clients obey a forced renewal only with authentication |
| Drop the mark after a week | A file would then compile differently from one day to the next |

**Where it meets other features.** The same file now compiles to two policies, depending on the one before. So rerouting a rollback, and checking a change's `source`, add the mark too. A controller below level 11 refuses it.

**The tests.** `NetworkCommitTest.aLeaseThatTheFileNoLongerGivesIsEndedUntilItIsOverwritten`, `HostServicesTest.aLeaseThatHasEndedIsRefusedByTheNextAgentToo` and `Dhcpv6ServerTest`.

**What is left.** A rollback or a change in JSON makes exactly the policy that it names, so a lease that it takes away runs out. So does one of a host that keeps no address of that IP version.
