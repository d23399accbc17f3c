# An attachment took another tenant's interface by its number (TF2)

**Found by** a tester, in release 0.10.0.

**How it showed.** A token without ports attached the number of a running machine that another tenant had named by its id, or of the second member of another tenant's bond. It got that machine, and the owner lost it.

**The cause.** The ledger saw a free port. And the agent gave a new port any interface whose `ofport_request` is the port's number, even one that served another port.

**The fix.** A port gets no interface that serves another by its id or as a member of its bond (`PortBindings.bindIfUnbound`). It stays missing instead. Members that are each attached in one commit still stay apart.

**The tests** are `norIsOneThatAnotherTenantHasNamedTakenByTheNumberThatItAsksFor` and `aMemberOfABondInServiceIsNotTakenByItsNumber` in `BoundPortsTest`.

**What is left.** An interface that serves one numbered port and asks for the number of another still goes to that one when it gets an attachment, since that is how an operator moves it.
