"""The fields and the outcomes of a commit."""

from concurrent.futures import ThreadPoolExecutor

from .. import policy
from .case import Case, rule


class Commits(Case):
    def test_the_answer_has_the_documented_fields(self):
        body = {"tenant": self.tenant, "requestId": "r-17", "put": {}, "delete": {}}
        answer = self.call("POST", f"{self.path}/commits", body)
        wanted = {"tenant": self.tenant, "requestId": "r-17", "version": 1, "pendingSwitches": []}
        self.assertEqual((200, wanted), (answer.status, {k: answer.body[k] for k in wanted}))
        self.assertIn(answer.body["state"], ["IN_FORCE", "COLLECTED"])
        self.assertNotIn("inForceElsewhere", answer.body)

    def test_the_answer_is_at_least_as_far_as_was_waited_for(self):
        states = ["COMMITTED", "IN_FORCE", "COLLECTED"]
        for place, state in enumerate(states):
            answer = self.commit([rule(priority=1 + place)], [self.attachment()], wait=state)
            self.assertIn(answer["state"], states[place:])

    def assert_reused(self, answer):
        self.assert_refused(answer, "REQUEST_ID_REUSED")

    def test_a_request_id_commits_once_whatever_comes_with_it_later(self):
        with ThreadPoolExecutor(6) as pool:
            answers = list(pool.map(lambda _: self.commit([rule()], requestId="r"), range(6)))
        self.assert_reused(self.post([rule(priority=7)], requestId="r"))
        self.assert_reused(self.post([rule(priority=0)], requestId="r", baseVersion=9))
        answers.append(self.commit([rule()], requestId="r", wait="COLLECTED", timeoutMs=60_000))
        answers.append(self.get(f"{self.path}/commits/r"))
        self.assertEqual({1}, {each["version"] for each in answers})
        self.assert_holds([rule()])

    def test_a_refusal_is_final_and_can_be_looked_up(self):
        for request, bad in {"a": rule(priority=0), "b": rule(switch="leaf-9")}.items():
            refusal = self.post([bad], requestId=request)
            self.assert_refused(refusal, "INVALID")
            self.assert_reused(self.post([rule()], requestId=request))
            self.assertEqual(refusal, self.post([bad], requestId=request))
            self.assertEqual(refusal, self.call("GET", f"{self.path}/commits/{request}"))
        self.assertEqual(404, self.call("GET", self.path).status)
        self.assertEqual(1, self.commit()["version"])

    def test_an_unreadable_body_or_a_denial_speaks_for_that_request_only(self):
        path, body = f"{self.path}/commits", {"requestId": "r"}
        self.assertEqual(400, self.call("POST", path, '{"requestId": "r", "put": ').status)
        self.assertEqual(401, self.call("POST", path, body, token="").status)
        self.assertEqual(401, self.call("POST", path, body, token="wrong").status)
        self.assertEqual(404, self.call("GET", f"{path}/r").status)
        self.assertEqual(1, self.commit(requestId="r")["version"])

    def test_request_ids_belong_to_their_tenant_and_may_need_escaping(self):
        self.commit(tenant=f"{self.tenant}-b")
        self.assertEqual(2, self.commit(tenant=f"{self.tenant}-b", requestId="a/b:c é")["version"])
        self.assertEqual(1, self.commit(requestId="a/b:c é")["version"])
        self.assertEqual(1, self.get(f"{self.path}/commits/a%2Fb%3Ac%20%C3%A9")["version"])

    def test_base_version_must_be_the_current_one(self):
        self.assert_refused(self.post(baseVersion=1), "CONFLICT")
        self.commit(baseVersion=0)
        for wrong in (0, 2):
            self.assert_refused(self.post(baseVersion=wrong), "CONFLICT", 1)
        with ThreadPoolExecutor(4) as pool:
            statuses = pool.map(lambda _: self.post(baseVersion=1).status, range(4))
        self.assertEqual([200, 409, 409, 409], sorted(statuses))

    def test_validate_only_changes_nothing_and_uses_up_no_request_id(self):
        self.assert_refused(
            self.post([rule(priority=0)], requestId="r", validateOnly=True), "INVALID"
        )
        plan = self.commit([rule()], requestId="r", validateOnly=True)["plan"]
        self.assertEqual(["leaf-1"], [each["switch"] for each in plan["switches"]])
        self.assertEqual(404, self.call("GET", self.path).status)
        self.assertEqual(1, self.commit([rule()], requestId="r")["version"])

    def test_a_change_that_cannot_fit_is_refused_naming_the_switch(self):
        small, priorities = policy.SMALL_SWITCH, range(1, policy.SMALL_CAPACITY + 2)
        rules = [rule()] + [rule(priority=each, switch=small) for each in priorities]
        self.assert_refused(self.post(rules, validateOnly=True), "TABLE_FULL", small)
        self.assert_refused(self.post(rules), "TABLE_FULL", small)
        attachments = [{"switch": small, "port": 9, "vlan": each} for each in priorities]
        self.assert_refused(self.post([], attachments), "TABLE_FULL", small)

    def test_a_full_table_takes_deletes_and_then_the_room_is_free(self):
        small = policy.SMALL_SWITCH
        room = policy.SMALL_CAPACITY - 3 * len(policy.TENANTS)
        rules = [rule(priority=1 + each, switch=small) for each in range(room)]
        self.commit(rules)
        self.assert_refused(self.post([rule(priority=9999, switch=small)]), "TABLE_FULL")
        self.commit(delete={"rules": rules[:5]})
        self.commit(rules[:5], tenant=f"{self.tenant}-b")

    def test_a_line_of_a_workload_can_be_posted_as_it_is(self):
        line = {"atMs": 5, "class": "small", "expect": "commit", "timeoutMs": 60_000}
        self.assertEqual(1, self.commit(**line)["version"])
