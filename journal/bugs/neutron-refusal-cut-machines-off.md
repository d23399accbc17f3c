# A refusal cut off a running machine (NE5, ST3)

**Found by** testers. One moved an address away from a silent host (NE5), and another migrated a machine with the token's bytes used up (ST3).

**How it showed.** Every call succeeded, and the healthy machine lost all of its traffic for as long as the refusal lasted.

**The cause.** A port whose change was refused was removed, so that it could keep nothing that Neutron had taken away. That was done even if nothing had been taken away. A refused second place was only logged, so Nova went on.

**The fix.** The port keeps the addresses that it has on both sides, and both places if it has moved to its second. One that was only to gain security groups stays in its old profile, for which the rules are worked out again. A binding whose second place is refused is deleted, and its call fails.

**The test.** The four tests in `test_passes.py` about a machine that is refused something or has moved, and `test_a_migration_is_called_off…`. An older test demanded that a stuck port which gains a group be removed. It now demands that of a port which loses one.

**The cost.** An address on a silent host can't be given to another port until the old port is disabled. A migration to a silent host now fails. One that is begun while no controller answers still goes on.
