# A change in Neutron relied on another call to send it (NE2, 11-N7)

**Found by** a tester with overlapping updates of one port (NE2). 11-N7 was noted when the fence was built.

**How it showed.** A port that had left a group kept its access for up to 22 s after the call, in 8 of 48 trials. By reading, a deleted rule also held for a port that had just left its group.

**The cause.** An update of an unbound port left the sending to the call that ML2 makes after the binding, which it skips if another request binds first. A rule's change went only to the networks in which Neutron still had a port of its group.

**The fix.** The call that stores a change sends it, also for a new port, and the call after the binding is the one that is skipped. A repeated update is sent too. A port that leaves a group leaves a row behind until a sweep has seen the tenant without it, and a change of the group goes to those networks too.

**The test.** `test_a_change_is_sent_though_another_call_binds_the_port_first` and `test_a_rule_is_deleted_also_where_the_last_port…`.

**The cost.** A row for each group of a deleted port, and a query for each network in a sweep. A port on a host that is no switch now has a commit refused before its binding fails.
