"""This system in its lab: a leaf for each switch, and spines, which OVN leaves to its underlay."""

import itertools
import json
import time
import uuid

from audit.lab import Lab, hitless
from audit.processes import Processes

SPINES, EDGE_PORT, FIRST_UPLINK = 4, 1, 2


class Hitless:
    def __init__(self, folder, switches):
        self._folder, self._switches = folder, switches
        self._processes = None
        self.failovers = {"leader": self._kill_leader}

    def start(self, tenants):
        workload = self._folder / "workload"
        (workload / "tenants").mkdir(parents=True)
        (workload / "fabric.json").write_text(json.dumps(_fabric(self._switches)))
        lines = [json.dumps(_policy(tenant)) + "\n" for tenant in tenants]
        (workload / "tenants/all.jsonl").write_text("".join(lines))
        options = ["--dataplane", "ovs", "--switches-per-process", 1]
        hitless("lab", "up", "--dir", self._folder / "lab", "--workload", workload, *options)
        self._lab = Lab(self._folder / "lab/lab.json")
        self._processes = Processes(self._lab)

    def stop(self):
        for process in self._processes.all() if self._processes else []:
            process.end_children()
        hitless("lab", "down", "--dir", self._folder / "lab")

    def replace(self, tenant, index, new):
        """Returns once the change is in force."""
        change = {
            "requestId": str(uuid.uuid4()),
            "delete": {"rules": _denying(tenant, tenant.denials[index])},
            "put": {"rules": _denying(tenant, new)},
        }
        for controller in itertools.cycle(self._lab.controllers):
            path = f"/v1/tenants/{tenant.name}/commits"
            answer = self._lab.call(controller, "POST", path, change, timeout_s=15)
            if 400 <= answer.status < 500:
                raise RuntimeError(f"refused: {answer.body}")
            if answer.status == 200 and answer.body["state"] != "COMMITTED":
                return
            time.sleep(0.01)

    def edge_port(self, switch):
        return self._leaf(switch)["frames"].removeprefix("unix:") + f"/p{EDGE_PORT}"

    def openflow(self, switch):
        return self._leaf(switch)["openflow"]

    def agent(self, switch):
        return self._processes.agents[f"leaf-{switch}"]

    def control_plane(self):
        return [*self._processes.controllers.values(), *self._processes.agents.values()]

    def _leaf(self, switch):
        return self._lab.switches[f"leaf-{switch}"]

    def _kill_leader(self):
        leader = self._lab.read(self._lab.controllers[0], "/v1/cluster")["leader"]
        self._processes.controllers[leader].stop()


def _fabric(switches):
    ids = [f"leaf-{n}" for n in range(switches)] + [f"spine-{n}" for n in range(SPINES)]
    return {
        "switches": [{"id": each, "capacity": 20_000} for each in ids],
        "links": [
            {
                "a": {"switch": f"leaf-{leaf}", "port": FIRST_UPLINK + spine},
                "b": {"switch": f"spine-{spine}", "port": leaf + 1},
            }
            for leaf in range(switches)
            for spine in range(SPINES)
        ],
    }


def _policy(tenant):
    spine, attachments, rules = tenant.number % SPINES, [], []
    for host in tenant.hosts:
        leaf = f"leaf-{host.switch}"
        attachments.append({"switch": leaf, "port": EDGE_PORT, "vlan": host.vlan, "mac": host.mac})
        rules.append(_rule(f"spine-{spine}", 10, {"ipDst": host.ip}, output=host.switch + 1))
        for peer in tenant.hosts:
            here, away = {"output": EDGE_PORT, "vlan": host.vlan}, {"output": FIRST_UPLINK + spine}
            rules.append(_rule(leaf, 10, {"ipDst": peer.ip}, **(here if peer is host else away)))
    rules += [rule for denial in tenant.denials for rule in _denying(tenant, denial)]
    return {"tenant": tenant.name, "put": {"attachments": attachments, "rules": rules}}


def _denying(tenant, denial):
    return [
        _rule(
            f"leaf-{host.switch}",
            100,
            {"ipProto": 17, "dstPort": denial.port}
            | ({"inPort": EDGE_PORT} if denial.at_sender else {"ipDst": host.ip}),
            drop=True,
        )
        for host in tenant.hosts
    ]


def _rule(switch, priority, match, **action):
    return {"switch": switch, "priority": priority, "match": match, "action": action}
