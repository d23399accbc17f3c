"""Three controllers on this machine's loopback, and the client that commits through them."""

import http.client
import itertools
import json
import socket
import ssl
import subprocess
import time
import uuid
from contextlib import ExitStack, closing
from pathlib import Path

from . import plan
from .plan import Json
from .processes import PATIENCE_S, hitless, run, start, wait_until

NAMES = ("c1", "c2", "c3")
PORT_KINDS = ("api", "agent", "peer", "ledger")


class Cluster:
    def __init__(self, folder: Path, build: Path, cleanup: ExitStack, switches: tuple[str, ...] = plan.SWITCHES) -> None:
        self.certificates = folder / "pki"
        self._folder, self._build, self._cleanup = folder, build, cleanup
        self._ports = dict(zip(itertools.product(NAMES, PORT_KINDS), _free_ports(), strict=True))
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        run(
            *hitless(build, "256m"),
            "certs",
            f"--dir={self.certificates}",
            f"--controller={','.join(NAMES)}",
            f"--agent={','.join(switches)}",
            f"--host=127.0.0.1,{plan.HOST_ADDRESS}",
        )
        self._tls = ssl.create_default_context(cafile=self.certificates / "ca.pem")
        self._token = (self.certificates / "admin.token").read_text().strip()
        for name in NAMES:
            self.start(name, build)
        wait_until("the cluster is founded", self._found)

    def _found(self) -> bool:
        """A release before 0.7.0 knows no such call, and founds a cluster by itself."""
        return self._call(NAMES[0], "POST", "/v1/cluster/init", {})[0] in (200, 404)

    def agent_addresses(self, host: str) -> str:
        return ",".join(f"{host}:{self._ports[name, 'agent']}" for name in NAMES)

    def start(self, name: str, build: Path) -> None:
        members = [
            f"--member={each}={self._address(each, 'ledger')},{self._address(each, 'peer')}"
            for each in NAMES
        ]
        command = [
            *hitless(build, "1g"),
            "controller",
            f"--name={name}",
            f"--data-dir={self._folder / name}",
            f"--certificates={self.certificates}",
            "--warm-up-ms=0",
            *members,
            *(f"--{kind}-listen={self._address(name, kind)}" for kind in PORT_KINDS),
        ]
        self._processes[name] = start(command, self._folder / f"{name}.log", self._cleanup)

    def stop(self, name: str, signal: int) -> None:
        self._processes[name].send_signal(signal)
        self._processes[name].wait(PATIENCE_S)

    def await_all(self) -> None:
        def is_ready(name: str) -> bool:
            if self._processes[name].poll() is not None:
                raise RuntimeError(f"controller {name} has exited")
            return self._call(name, "GET", "/readyz")[0] == 200

        wait_until("all controllers are ready", lambda: all(map(is_ready, NAMES)))
        self.command("cluster", "wait")

    def command(self, *words: str) -> None:
        run(
            *hitless(self._build, "256m"),
            *words,
            f"--controller={','.join(self._address(name, 'api') for name in NAMES)}",
            f"--ca={self.certificates / 'ca.pem'}",
            f"--token-file={self.certificates / 'admin.token'}",
        )

    def apply_fabric(self) -> None:
        file = self._folder / "fabric.json"
        file.write_text(json.dumps(plan.fabric()))
        self.command("fabric", "apply", "-f", str(file))

    def leader(self) -> str:
        return str(self.ask("GET", "/v1/cluster")["leader"])

    def await_switches(self) -> None:
        def all_are_reachable() -> bool:
            switches = self.ask("GET", "/v1/switches")["switches"]
            return all(each.get("reachable") for each in switches)

        wait_until("all switches are reachable", all_are_reachable)

    def commit(self, tenant: plan.Tenant, number: int, serves_hosts: bool = False) -> None:
        if tenant == plan.GROUPED:
            self.change(tenant.name, {"network": plan.network_file(number)})
        else:
            self.change(tenant.name, {"replace": True, "put": plan.policy(tenant, number, serves_hosts)})

    def change(self, tenant: str, content: Json) -> None:
        """Returns once it is in force. It is sent again under its id, and a refusal fails the run."""
        change = {"requestId": str(uuid.uuid4()), "timeoutMs": 120_000, **content}

        def is_in_force() -> bool:
            answer = self.ask("POST", f"/v1/tenants/{tenant}/commits", change)
            if answer.get("state") not in ("COMMITTED", "IN_FORCE", "COLLECTED"):
                raise RuntimeError(f"a commit of {tenant} was answered {answer}")
            return bool(answer["state"] != "COMMITTED")

        wait_until(f"a commit of {tenant} is in force", is_in_force)

    def ask(self, method: str, path: str, body: Json | None = None) -> Json:
        """The answer of the first controller that is able to give one."""
        deadline = time.monotonic() + PATIENCE_S
        for name in itertools.cycle(NAMES):
            status, text = self._call(name, method, path, body)
            if status not in (0, 429, 503, 504):
                return dict(json.loads(text))
            if time.monotonic() > deadline:
                break
            time.sleep(0.05)
        raise TimeoutError(f"no controller answered {method} {path}")

    def _call(self, name: str, method: str, path: str, body: Json | None = None) -> tuple[int, str]:
        """A status of 0 is no answer."""
        connection = http.client.HTTPSConnection(
            self._address(name, "api"), timeout=150, context=self._tls
        )
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        try:
            with closing(connection):
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""

    def _address(self, name: str, kind: str) -> str:
        return f"127.0.0.1:{self._ports[name, kind]}"


def _free_ports() -> list[int]:
    """Above those that labs claim, and below those that the kernel gives to connections.

    Either could take one while its controller is down.
    """
    free: list[int] = []
    port = 30_000 + uuid.uuid4().int % 2_500
    while len(free) < len(NAMES) * len(PORT_KINDS):
        port += 1
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                free.append(port)
    return free
