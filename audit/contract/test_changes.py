"""What a change does to a policy."""

from .. import tables
from .case import Case, rule

UP = {"output": 49}


class Changes(Case):
    def test_every_accepted_change_makes_a_version_even_one_that_alters_nothing(self):
        absent = {"rules": [rule(priority=5)], "attachments": [self.attachment()]}
        answers = [self.commit(), self.commit([rule()]), self.commit([rule()])]
        answers += [self.commit(delete=absent), self.commit(put={"rules": []})]
        self.assertEqual([1, 2, 3, 4, 5], [each["version"] for each in answers])
        self.assert_holds([rule()])

    def test_deleting_what_is_absent_does_nothing_even_off_the_fabric(self):
        nowhere = {"rules": [rule(switch="leaf-9")], "attachments": [self.attachment(0, "leaf-9")]}
        self.commit([rule()], delete=nowhere)
        self.assert_holds([rule()])

    def test_a_delete_goes_by_identity_alone(self):
        self.commit(
            [rule(priority=1), rule(priority=2)], [self.attachment(mac="02:00:00:00:00:07")]
        )
        rules = [{"switch": "leaf-1", "priority": 1}, rule(action=UP, priority=2)]
        self.commit(delete={"rules": rules, "attachments": [self.attachment()]})
        self.assert_holds()

    def test_deletes_apply_first(self):
        self.commit([rule()], [self.attachment()])
        both = {"rules": [rule()], "attachments": [self.attachment()]}
        self.commit([rule(action=UP)], [self.attachment()], delete=both)
        self.assert_holds([rule(action=UP)], [self.attachment()])

    def test_a_put_replaces_the_action_and_the_later_put_wins(self):
        self.commit([rule()])
        macs = [self.attachment(mac=f"02:00:00:00:00:0{each}") for each in (2, 1)]
        self.commit([rule(action={"output": 50}), rule(action=UP)], macs)
        self.assert_holds([rule(action=UP)], macs[1:])

    def test_only_the_resulting_policy_is_validated(self):
        self.commit(
            [rule(action={"output": 999}), rule(action=self.deliver())], [self.attachment()]
        )
        gone = {"attachments": [self.attachment()]}
        self.assert_refused(self.post(delete=gone), "INVALID", "leaf-1", self.vlan)
        self.commit([rule()], delete=gone)

    def test_replace_makes_put_the_whole_policy(self):
        self.commit([rule(priority=1), rule(priority=2, switch="leaf-2")], [self.attachment()])
        self.commit([rule(priority=1), rule(priority=3)], replace=True, delete={"rules": [rule()]})
        self.assert_holds([rule(priority=1), rule(priority=3)])

    def test_spellings_of_one_match_are_one_identity(self):
        self.commit([rule({"ipDst": "10.0.0.1"}), rule({"ipSrc": "0.0.0.0/0"}, priority=5)])
        self.commit(delete={"rules": [rule({"ipDst": "10.0.0.1/32"}), rule(priority=5)]})
        self.assert_holds()

    def test_zero_is_not_absent_and_limits_are_inclusive(self):
        matches = [{}, {"dscp": 0}, {"ipProto": 0}, {"ipProto": 6, "srcPort": 0, "dstPort": 0}]
        matches.append({"ipProto": 17, "dstPort": 65535, "dscp": 63, "inPort": 65000})
        rules = [rule(each, priority=60_000) for each in matches]
        rules.append(rule({"ipDst": "255.255.255.255"}, {**UP, "setDscp": 0}, priority=1))
        attachments = [{"switch": "leaf-1", "port": 65000, "vlan": each} for each in (1, 4094)]
        self.commit(rules, attachments)
        self.assert_holds(rules, attachments)

    def test_overlaps_are_ambiguous_only_with_equal_priority_and_different_actions(self):
        wide, narrow = {"ipDst": "10.0.0.0/8"}, {"ipSrc": "10.1.0.0/16"}
        self.commit([rule(wide), rule(narrow), rule(wide, UP, 101), rule(wide, UP, 100, "leaf-2")])
        self.assert_refused(self.post([rule(narrow, UP)]), "INVALID", "leaf-1", "10.1.0.0/16")
        self.commit([rule({"ipDst": "11.0.0.0/8", "ipSrc": "10.2.0.0/16"}, UP)])

    def test_an_emptied_tenant_keeps_its_version_and_leaves_nothing(self):
        self.commit([rule(action=self.deliver()), rule(switch="spine-1")], [self.attachment()])
        number = self.commit(replace=True, wait="COLLECTED")["tenantNumber"]
        emptied = self.get(self.path)
        self.assertEqual((2, 2), (emptied["version"], emptied["inForceVersion"]))
        for switch in ("leaf-1", "spine-1"):
            self.assertNotIn(number, [flow[0] for flow in tables.dump(self.lab, switch)["flows"]])
        self.assertEqual(3, self.commit([rule()])["version"])

    def test_an_attachment_can_be_claimed_once_no_live_version_uses_it(self):
        other = f"{self.tenant}-b"
        self.commit([], [self.attachment()])
        claim = self.post([], [self.attachment()], tenant=other)
        self.assert_refused(claim, "CONFLICT", "leaf-1", self.vlan)
        self.assert_refused(self.post([rule(action=self.deliver())], tenant=other), "INVALID")
        self.commit(replace=True)
        self.commit([rule(action=self.deliver(setDscp=9))], [self.attachment()], tenant=other)
        self.assertEqual(9, self.arrival()["dscp"])
