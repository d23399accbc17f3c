"""OpenTofu with OpenStack's provider, which finds Neutron through a stand-in for Keystone."""

import contextlib
import json
import os
import shutil
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .server import URL
from .waiting import run

PREFIX = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "hitless/opentofu"
PROGRAM = PREFIX / "bin/tofu"


class _Keystone(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(201 if self.command == "POST" else 200)
        self.send_header("X-Subject-Token", "none")
        self.end_headers()
        catalog = [{"type": "network", "endpoints": [{"interface": "public", "url": URL}]}]
        self.wfile.write(json.dumps({"token": {"expires_at": "2099-01-01T00:00:00Z", "catalog": catalog}}).encode())

    do_POST = do_GET

    def log_message(self, *_: object) -> None:
        pass


@contextlib.contextmanager
def project(folder: Path) -> Iterator[Callable[..., str]]:
    """Gives the command for a copy of main.tf."""
    provider = next(PREFIX.glob("plugins/**/terraform-provider-openstack*"))
    place = folder / "plugins/example.org/test/openstack" / provider.parent.parent.name / provider.parent.name
    place.parent.mkdir(parents=True)
    place.symlink_to(provider.parent)
    shutil.copy(Path(__file__).with_name("main.tf"), folder)

    def tofu(*words: str) -> str:
        return run(PROGRAM, f"-chdir={folder}", *words, "-no-color", env=os.environ | {"HOME": str(folder)})

    with ThreadingHTTPServer(("127.0.0.1", 5000), _Keystone) as keystone:
        threading.Thread(target=keystone.serve_forever, daemon=True).start()
        try:
            tofu("init", f"-plugin-dir={folder / 'plugins'}")
            yield tofu
        finally:
            keystone.shutdown()
