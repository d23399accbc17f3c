"""A running lab, as its lab.json describes it."""

import http.client
import json
import ssl
import subprocess
import threading
from collections import namedtuple
from pathlib import Path
from urllib.parse import urlsplit

from .record import AuditError

HITLESS = Path(__file__).resolve().parent.parent / "hitless"

# A status of 0 is no answer. The body is parsed if it is JSON.
Answer = namedtuple("Answer", "status body")


def hitless(*words):
    done = subprocess.run([HITLESS, *map(str, words)], capture_output=True, text=True)
    if done.returncode != 0:
        raise AuditError(f"hitless {words[0]} {words[1]} failed:\n{done.stdout}{done.stderr}")


class Lab:
    def __init__(self, file):
        self.file = Path(file)
        self.folder = self.file.parent
        described = json.loads(self.file.read_text())
        self.urls = {each["name"]: urlsplit(each["url"]) for each in described["controllers"]}
        self.controllers = list(self.urls)
        self.switches = {each["id"]: each for each in described["switches"]}
        self.is_ovs = described["dataplane"] == "ovs"
        self.token = described["token"]
        self._of_this_thread = threading.local()
        self._tls = ssl.create_default_context(cafile=self.folder / Path(described["ca"]).name)

    def call(self, controller, method, path, body=None, timeout_s=3, token=None):
        """One request, never retried. An empty token sends none."""
        token = self.token if token is None else token
        headers = {"Content-Type": "application/json"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        connection = self._connection(controller, timeout_s)
        try:
            text = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            content = response.read().decode()
            is_json = "json" in response.getheader("Content-Type", "")
            return Answer(response.status, json.loads(content) if is_json else content)
        except (OSError, http.client.HTTPException):
            connection.close()
            return Answer(0, None)

    def _connection(self, controller, timeout_s):
        kept, url = vars(self._of_this_thread), self.urls[controller]
        if (controller, timeout_s) not in kept:
            kept[controller, timeout_s] = http.client.HTTPSConnection(
                url.hostname, url.port, timeout=timeout_s, context=self._tls
            )
        return kept[controller, timeout_s]

    def read(self, controller, path):
        """The body of a successful GET, or an empty one."""
        answer = self.call(controller, "GET", path)
        return answer.body if answer.status == 200 else {}

    def is_ready(self, controller):
        return self.call(controller, "GET", "/readyz").status == 200

    def witness(self):
        """The lines of the agents' logs that are on this host, oldest first."""
        lines = [
            line.split()
            for file in (self.folder / "logs/witness").glob("*")
            for line in file.read_text().split("\n")[:-1]
        ]
        entries = [
            {"at": int(at) / 1e6, "switch": switch, "did": did, "numbers": list(map(int, numbers))}
            for at, switch, did, *numbers in lines
        ]
        return sorted(entries, key=lambda entry: entry["at"])
