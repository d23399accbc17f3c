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

## Rollbacks and changes in JSON

**The cause.** Only the compiler added the mark. A rollback or a change in JSON made exactly the policy that it named. And the mark needed an address of its IP version.

**The fix.** `ResolvedChange` adds the mark to every change that is not compiled, from the attachments that the change replaces, so it costs a change without attachments nothing.
An attachment can carry the mark with no address of that version, or with none at all, and then has just the one entry that takes its DHCP to the agent.
Putting the attachment again keeps the mark, since a program may send its whole policy every few seconds. A change that both deletes and puts it drops the mark.

**A second bug.** A host was known by its Ethernet address alone. If it had DHCP on one VLAN and none on another, the second apply of its file marked the other VLAN too, which took the DHCP of the tenant's own server there. The mark now follows an address only when its attachment leaves its place.

**The tests** are the three after the first in `NetworkCommitTest`, whose six cases failed before the fix, and `HostServicesTest.soAreThoseOfAHostThatKeepsNoAddressOfTheirVersion`, on Open vSwitch.

## What is left

The mark needs an attachment to carry it, and a policy that knows of the lease. So it is lost if one commit removes the attachment and a later one brings it back without `dhcp`, and a restored ledger knows no lease that the lost history gave.

| option, by reasoning | why not |
|---|---|
| Look through the tenant's history for each new attachment | It reads the disk for every machine that is added, and the history may be shorter than a lease |
| Refuse every renewal at an attachment without `dhcp` | A renewal of IPv4 doesn't say who gave the lease, so this would end those of the tenant's own server |
