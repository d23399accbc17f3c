"""The calls to the controllers, against answers that a lab gives only after a long time."""

import json
import unittest
from unittest import mock

import requests

from ml2.hitless_neutron.cluster import Cluster, Tenant, Unavailable


class Calls(unittest.TestCase):
    def setUp(self):
        # Its clock moves only while a request waits.
        self.now = 0.0
        self.enterContext(mock.patch("ml2.hitless_neutron.cluster.time", monotonic=lambda: self.now))
        self.enterContext(mock.patch("requests.Session.request", self.request))
        self.cluster = Cluster(["c1", "c2", "c3"], "unused", "/dev/null", 30)
        self.is_silent = False
        self.latest_id, self.known_ids = "expired", set()

    def request(self, method, url, timeout, **content):
        if self.is_silent:
            self.now += timeout[1] if isinstance(timeout, tuple) else timeout
            raise requests.Timeout
        if method == "POST":
            self.latest_id = content["json"]["requestId"]
            self.known_ids.add(self.latest_id)
        response = requests.Response()
        response.status_code = 404 if "/commits/" in url and url.rpartition("/")[2] not in self.known_ids else 200
        commit = {"version": 2, "state": "COMMITTED", "inForceElsewhere": True, "pendingSwitches": ["dead"]}
        response._content = json.dumps({"versions": [{"requestId": self.latest_id}]} if url.endswith("history") else commit).encode()
        return response

    def test_the_pending_switches_are_known_after_the_last_request_id_has_expired(self):
        for _ in range(2):
            self.assertEqual(self.cluster.pending_switches(Tenant("t", 1, has_file=True, is_in_force=False)), ["dead"])
        self.assertEqual(len(self.known_ids), 1)

    def test_only_the_first_request_waits_long_for_silent_controllers(self):
        self.is_silent = True
        self.assertRaises(Unavailable, self.cluster.has_switch, "a")
        self.now = 1000
        for _ in range(10):
            self.assertRaises(Unavailable, self.cluster.has_switch, "a")
        self.assertEqual(self.now, 1003)
        self.is_silent, self.now = False, 1006
        self.assertTrue(self.cluster.has_switch("a"))
