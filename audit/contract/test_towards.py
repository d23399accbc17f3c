"""What the action towards does to real frames."""

from .case import PORT, Case, rule


class Towards(Case):
    def test_no_switch_between_applies_a_rule_and_the_target_ignores_those_with_a_port(self) -> None:
        rules = [
            rule(action={"towards": "leaf-2", "setDscp": 12}),
            rule({"dscp": 12}, self.deliver(), switch="leaf-2"),
            *(rule(switch=f"spine-{spine}") for spine in (1, 2)),
            *(rule({"inPort": port}, priority=200, switch="leaf-2") for port in (49, 50)),
        ]
        attachments = [self.attachment(), self.attachment(switch="leaf-2")]
        self.commit(rules, attachments)

        self.assert_holds(rules, attachments)
        for port in range(1024, 1040):
            arrival = self.arrival(ports=(port, 53))
            self.assertEqual(("leaf-2", 12), (arrival["switch"], arrival["dscp"]))

    def test_a_waypoint_may_send_a_packet_back_to_where_it_entered(self) -> None:
        rules = [
            rule({"inPort": PORT}, {"towards": "leaf-2"}, 200),
            rule(action={"towards": "leaf-1", "setDscp": 7}, switch="leaf-2"),
            rule(action=self.deliver()),
        ]
        self.commit(rules, [self.attachment()])

        self.assertEqual(7, self.arrival()["dscp"])

    def test_the_target_must_be_another_switch_of_the_fabric(self) -> None:
        for target, named in (("leaf-1", "own switch"), ("nowhere", "not in the fabric")):
            self.assert_refused(self.post([rule(action={"towards": target})]), "INVALID", named)
        both = {"towards": "leaf-2", "output": 49}
        self.assert_refused(self.post([rule(action=both)]), "INVALID", "towards")
