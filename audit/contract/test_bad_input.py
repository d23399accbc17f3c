"""Bad input is refused with a message that names the item, and changes nothing."""

from .case import Case, rule

# Each with a word that the message must have.
_BAD_RULES = [
    (rule(priority=0), "priority"),
    (rule(priority=60_001), "60001"),
    (rule(priority=-1), "priority"),
    (rule(priority=2**32 - 1), "4294967295"),
    (rule(priority=1.5), "priority"),
    (rule(priority="high"), "priority"),
    (rule(switch="leaf-9"), "leaf-9"),
    (rule(switch="Leaf_1"), "Leaf_1"),
    ({"priority": 1, "action": {"drop": True}}, "switch"),
    ({"switch": "leaf-1", "priority": 1}, "action"),
    (rule({"ipDst": "10.0.0.1/24"}), "10.0.0.1/24"),
    (rule({"ipDst": "10.0.0.1/0"}), "10.0.0.1/0"),
    (rule({"ipSrc": "10.0.0.0/33"}), "10.0.0.0/33"),
    (rule({"ipSrc": "10.0.0.256"}), "10.0.0.256"),
    (rule({"ipSrc": "10.0.0"}), "10.0.0"),
    (rule({"ipSrc": "::1/129"}), "::1/129"),
    (rule({"ipSrc": ""}), "rules[1]"),
    (rule({"dstPort": 80}), "ipProto"),
    (rule({"ipProto": 1, "srcPort": 80}), "ipProto"),
    (rule({"ipProto": 6, "dstPort": 65_536}), "65536"),
    (rule({"ipProto": 256}), "256"),
    (rule({"ipProto": 2**32 - 1}), "ipProto"),
    (rule({"dscp": 64}), "64"),
    (rule({"dscp": 2**32 - 1}), "dscp"),
    (rule({"inPort": 0}), "inPort"),
    (rule({"inPort": 65_001}), "65001"),
    (rule({"dstport": 80}), "dstport"),
    (rule(action={}), "action"),
    (rule(action={"drop": False}), "action"),
    (rule(action={"drop": True, "output": 49}), "drop"),
    (rule(action={"drop": True, "setDscp": 1}), "drop"),
    (rule(action={"setDscp": 1}), "output"),
    (rule(action={"output": 49, "setDscp": 64}), "64"),
    (rule(action={"output": 0}), "output"),
    (rule(action={"output": 7}), "7"),
    (rule(action={"output": 49, "vlan": 5}), "49"),
    (rule(action={"output": 49, "vlan": 0}), "vlan"),
    (rule(action={"output": 7, "vlan": 555}), "555"),
]
_BAD_ATTACHMENTS = [
    ({"vlan": 0}, "vlan"),
    ({"vlan": 4095}, "4095"),
    ({"port": 0}, "port"),
    ({"port": 65_001}, "65001"),
    ({"port": 49}, "49"),
    ({"switch": "leaf-9"}, "leaf-9"),
    ({"mac": "02:00:00"}, "02:00:00"),
    ({"mac": "02:00:00:00:00:zz"}, "zz"),
]
_BAD_BODIES = [
    "[]",
    "null",
    "{} {}",
    "[" * 100_000,
    b'{"requestId": "\xff"}',
    '{"put": []}',
    '{"put": {"rules": [null]}}',
    '{"wait": "SOON"}',
    '{"wait": "VALIDATED"}',
    '{"timeoutMs": -1}',
    '{"baseVersion": "latest"}',
    '{"replace": "yes"}',
    '{"tenant": "somebody-else"}',
    '{"requestId": "%s"}' % ("r" * 257),
]


class BadInput(Case):
    def tearDown(self):
        self.assertEqual(404, self.call("GET", self.path).status)

    def test_a_bad_rule_is_refused_by_name(self):
        for bad, word in _BAD_RULES:
            with self.subTest(bad):
                self.assert_refused(self.post([rule(priority=7), bad]), "INVALID", word)

    def test_a_bad_attachment_is_refused_by_name(self):
        for bad, word in _BAD_ATTACHMENTS:
            with self.subTest(bad):
                self.assert_refused(self.post([], [{**self.attachment(), **bad}]), "INVALID", word)

    def test_a_body_that_is_no_commit_is_refused(self):
        for body in _BAD_BODIES:
            with self.subTest(body[:40]):
                self.assert_refused(self.call("POST", f"{self.path}/commits", body), "INVALID")

    def test_a_bad_tenant_name_is_refused_and_the_longest_good_one_is_not(self):
        for name in ("Acme", "-acme", "a_b", "a" * 64):
            with self.subTest(name):
                self.assert_refused(self.post(tenant=name), "INVALID", name)
        self.commit(tenant="0" + "-" * 62)

    def test_a_bad_query_is_refused(self):
        for query in ("version=x", "version=-1", "pageToken=junk"):
            with self.subTest(query):
                self.assert_refused(self.call("GET", f"/v1/tenants/audit-0?{query}"), "INVALID")
