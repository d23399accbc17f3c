"""The reads, their fields and their JSON types."""

from .. import policy
from .case import Case, rule


class Reads(Case):
    def assert_types(self, body, **types):
        self.assertEqual(types, {field: type(body.get(field)) for field in types})

    def test_an_empty_tenant_still_has_every_field(self):
        self.commit()
        body = self.get(self.path)
        self.assert_types(body, version=int, inForceVersion=int, attachments=list, rules=list)
        self.assertFalse(body.get("nextPageToken"))
        self.assertNotIn("inForceVersion", self.get(f"{self.path}?policyOnly=true"))

    def test_earlier_versions_can_be_read(self):
        policies = [[rule()], [], [rule(action={"output": 49}), rule(priority=2)], [rule()]]
        for rules in policies:
            self.commit(rules, replace=True)
        for version, rules in enumerate(policies, 1):
            self.assert_holds(rules, query=f"?version={version}")
            self.assertEqual(version, self.get(f"{self.path}?version={version}")["version"])
        self.assertEqual(404, self.call("GET", f"{self.path}?version=5").status)

    def test_the_pages_of_a_large_policy_are_of_one_version(self):
        rules = [rule(priority=1 + each, switch="spine-2") for each in range(10_500)]
        self.commit(rules, [self.attachment()])
        pages = [self.get(self.path)]
        self.commit(replace=True)
        while token := pages[-1].get("nextPageToken"):
            pages.append(self.get(f"{self.path}?pageToken={token}"))
        self.assertEqual([1, 1], [page["version"] for page in pages])
        whole = {part: pages[0][part] + pages[1][part] for part in ("rules", "attachments")}
        wanted = {"rules": rules, "attachments": [self.attachment()]}
        self.assertTrue(policy.canonical(wanted) == policy.canonical(whole))

    def test_a_switch_and_the_cluster_have_the_documented_fields(self):
        switch, cluster = self.get("/v1/switches/leaf-3"), self.get("/v1/cluster")
        self.assert_types(switch, reachable=bool, epoch=int, capacity=int, used=int)
        self.assertEqual(policy.SMALL_CAPACITY, switch["capacity"])
        self.assert_types(cluster, epoch=int, leader=str, controllers=list)
        self.assertCountEqual(self.lab.controllers, [c["name"] for c in cluster["controllers"]])

    def test_what_is_not_there_is_a_404(self):
        for path in (self.path, f"{self.path}/commits/r", "/v1/switches/leaf-9", "/v1/nothing"):
            self.assertEqual(404, self.call("GET", path).status, path)

    def test_health_and_metrics_need_no_token_and_the_rest_does(self):
        for path in ("/livez", "/readyz", "/metrics"):
            self.assertEqual(200, self.call("GET", path, token="").status, path)
        self.assertIn("# TYPE hitless_epoch gauge", self.get("/metrics"))
        for path in (self.path, "/v1/cluster", "/v1/switches/leaf-1"):
            self.assertEqual(401, self.call("GET", path, token="").status, path)
