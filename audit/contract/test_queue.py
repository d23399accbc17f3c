"""Listing and cancelling the commits that have no outcome yet."""

import time
from concurrent.futures import ThreadPoolExecutor

from ..record import wait_until
from .case import Case, rule

ABSENT = "absent-1"


class Queue(Case):
    def cancel(self, request):
        answer = self.call("POST", f"{self.path}/commits/{request}/cancel", {})
        self.assertEqual(200, answer.status, answer.body)
        return answer.body

    def queued(self):
        return self.get(f"/v1/queue?tenant={self.tenant}")["commits"]

    def edit_fabric(self, **edit):
        answer = self.call("POST", "/v1/fabric/edits", edit)
        self.assertEqual(200, answer.status, answer.body)

    def test_waiting_commits_are_listed_and_cancelled(self):
        self.edit_fabric(putSwitches=[{"id": ABSENT, "capacity": 10}])
        self.addCleanup(self.edit_fabric, removeSwitches=[ABSENT])
        with ThreadPoolExecutor(3) as pool:
            sent = [pool.submit(self.post, [rule(switch=ABSENT)], requestId=r) for r in "abc"]
            wait_until(
                "all three are held back",
                lambda: [each["phase"] for each in self.queued()] == ["HELD_BACK"] * 3,
            )
            first = self.queued()[0]
            self.assertEqual(("a", [ABSENT]), (first["requestId"], first["pendingSwitches"]))
            self.assertEqual("CANCELLED", self.cancel("b")["result"])
            self.assertEqual(["a", "c"], [each["requestId"] for each in self.queued()])
            rest = self.call("POST", "/v1/queue/cancel", {"tenant": self.tenant}).body
            self.assertEqual(["CANCELLED"] * 2, [each["result"] for each in rest["cancellations"]])
        for each in sent:
            self.assert_refused(each.result(), "CANCELLED")
        self.assert_refused(self.call("GET", f"{self.path}/commits/b"), "CANCELLED")
        self.assertEqual([], self.queued())

    def test_the_first_outcome_stands(self):
        self.commit([rule()], requestId="made")
        late = self.cancel("made")
        self.assertEqual(("ALREADY_COMMITTED", 1), (late["result"], late["version"]))
        self.assert_refused(self.post([rule(priority=0)], requestId="bad"), "INVALID")
        self.assertEqual("ALREADY_REFUSED", self.cancel("bad")["result"])
        self.assertEqual("CANCELLED", self.cancel("early")["result"])
        self.assert_refused(self.post([rule(priority=7)], requestId="early"), "CANCELLED")
        self.assert_holds([rule()])

    def test_a_commit_and_its_cancellation_agree_on_who_won(self):
        self.commit()

        def cancel_later(number):
            time.sleep(number / 1000)
            return self.cancel(f"race-{number}")["result"]

        kept = []
        with ThreadPoolExecutor(2) as pool:
            for number in range(1, 31):
                cancelled = pool.submit(cancel_later, number)
                answer = self.post([rule(priority=number)], requestId=f"race-{number}")
                if cancelled.result() == "CANCELLED":
                    self.assert_refused(answer, "CANCELLED")
                else:
                    self.assertEqual(("ALREADY_COMMITTED", 200), (cancelled.result(), answer.status))
                    kept.append(rule(priority=number))
        self.assert_holds(kept)
