"""Debian's Neutron with the driver, on MariaDB. It has several workers, and neither a message queue nor Keystone."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pymysql
import requests

from ..runner.job import ROOT
from .fabric import Fabric
from .waiting import PATIENCE_S, attempt, run, until

URL = "http://127.0.0.1:9696"
TOKEN = "neutron"

SETTINGS = """
[DEFAULT]
bind_host = 127.0.0.1
core_plugin = ml2
auth_strategy = noauth
api_paste_config = {folder}/api-paste.ini
state_path = {folder}
transport_url = fake:/
api_workers = 2
rpc_workers = 0
notify_nova_on_port_status_changes = false
notify_nova_on_port_data_changes = false
dhcp_agent_notification = false
[database]
connection = {database}
[oslo_concurrency]
lock_path = {folder}
[quotas]
quota_driver = neutron.db.quota.driver_null.DbQuotaDriverNull
[ml2]
type_drivers = local,flat
tenant_network_types = local
extension_drivers = port_security
mechanism_drivers = hitless
[hitless]
controllers = {controllers}
ca_file = {ca}
token_file = {folder}/token
timeout = {timeout}
sweep_interval = {sweep_interval}
"""
PIPELINE = """
[composite:neutron]
use = egg:Paste#urlmap
/ = versions
/v2.0 = api
[app:versions]
paste.app_factory = neutron.pecan_wsgi.app:versions_factory
[pipeline:api]
pipeline = project extensions resources
[filter:project]
paste.filter_factory = neutron.auth:NoauthFakeProjectId.factory
[filter:extensions]
paste.filter_factory = neutron.api.extensions:plugin_aware_extension_middleware_factory
[app:resources]
paste.app_factory = neutron.api.v2.router:APIRouter.factory
"""
MAKE_TABLES = """
import sqlalchemy, sys
from neutron.db.migration.models import head
head.get_metadata().create_all(sqlalchemy.create_engine(sys.argv[1]))
"""
SERVE = "from neutron.cmd.eventlet.server import main; main()"
SERVE_RPC = "from neutron.cmd.eventlet.server import main_rpc_eventlet; main_rpc_eventlet()"
SERVE_API = """
from neutron.cmd.eventlet.server import main_api_eventlet
from wsgiref import simple_server
simple_server.make_server("127.0.0.1", 9696, main_api_eventlet()).serve_forever()
"""


class Server:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._socket = folder / "database.sock"
        self._database_url = f"mysql+pymysql://root@/neutron?unix_socket={self._socket}"
        self._database: subprocess.Popen[bytes] | None = None
        self._neutron: list[subprocess.Popen[bytes]] = []
        self.log = folder / "neutron.log"

    def _spawn(self, log: Path, *command: object, **environment: str) -> subprocess.Popen[bytes]:
        with log.open("ab") as out:
            words = list(map(str, command))
            return subprocess.Popen(words, env=os.environ | environment, stdout=out, stderr=out, process_group=0)

    def start_database(self) -> None:
        data = self._folder / "database"
        data.mkdir()
        flags = "--skip-networking --skip-grant-tables --user=root --innodb-flush-log-at-trx-commit=0 --innodb-use-native-aio=0"
        flags += f" --innodb-file-per-table=0 --debug-no-sync --datadir={data} --tmpdir={data} --socket={self._socket}"
        self._database = self._spawn(self._folder / "database.log", "mariadbd", "--no-defaults", *flags.split())

        def created() -> bool:
            with contextlib.suppress(pymysql.OperationalError), pymysql.connect(unix_socket=str(self._socket)) as connection:
                connection.query("create database neutron character set utf8")
                return True
            return False

        until("MariaDB answered", created)
        run(sys.executable, "-c", MAKE_TABLES, self._database_url)

    def start(self, fabric: Fabric, sweep_interval_s: int, is_split: bool = False) -> None:
        """It is split as Debian's packages are, into an API under a web server and `neutron-rpc-server`, or else one `neutron-server`."""
        token = self._folder / "token"
        if not token.exists():
            rights = "--role operator --tenant neutron-* --port *:32768-65000"
            token.write_text(fabric.hitless("token", "create", TOKEN, *rights.split()))
        (self._folder / "api-paste.ini").write_text(PIPELINE)
        settings = self._folder / "neutron.conf"
        settings.write_text(
            SETTINGS.format(
                folder=self._folder,
                database=self._database_url,
                controllers=",".join(url.netloc for url in fabric.lab.urls.values()),
                ca=fabric.folder / "ca.pem",
                timeout=PATIENCE_S,
                sweep_interval=sweep_interval_s,
            )
        )
        self._neutron = [
            self._spawn(self.log, sys.executable, "-B", "-c", program, "--config-file", settings, PYTHONPATH=str(ROOT / "ml2"))
            for program in ([SERVE_API, SERVE_RPC] if is_split else [SERVE])
        ]

        def answers() -> bool:
            assert all(each.poll() is None for each in self._neutron), self.log.read_text()[-5000:]
            with contextlib.suppress(OSError):
                self.ask("GET", "ports")
                return True
            return False

        until("Neutron answered", answers)

    def kill(self) -> None:
        for process in self._neutron:
            _kill(process)

    def stop(self) -> None:
        self.kill()
        _kill(self._database)

    @contextlib.contextmanager
    def without_token(self) -> Iterator[None]:
        """The driver's calls then fail at once, as they do later in an outage."""
        file = self._folder / "token"
        token = file.read_text()
        file.write_text("wrong")
        try:
            yield
        finally:
            file.write_text(token)

    def execute(self, statement: str, *values: str) -> None:
        """Changes the database behind Neutron's back."""
        with pymysql.connect(unix_socket=str(self._socket), database="neutron", autocommit=True) as connection:
            connection.cursor().execute(statement, values or None)

    def call(self, method: str, path: str, body: object = None) -> requests.Response:
        return requests.request(method, f"{URL}/v2.0/{path}", json=body, timeout=2 * PATIENCE_S)

    def ask(self, method: str, path: str, body: object = None) -> Any:
        """What the answer holds under its only key."""
        response = self.call(method, path, body)
        assert response.ok, f"{method} {path}: {response.text}"
        return next(iter(response.json().values())) if response.text else None

    def create(self, kind: str, **keys: object) -> Any:
        return self.ask("POST", f"{kind}s".replace("_", "-"), {kind: keys})

    def openstack(self, words: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"HOME": str(self._folder), "OS_AUTH_TYPE": "none", "OS_ENDPOINT": URL}
        return attempt("openstack", *words.split(), env=environment)

    def shown(self, words: str) -> Any:
        done = self.openstack(f"{words} --format json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)


def _kill(process: subprocess.Popen[bytes] | None) -> None:
    if process and process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
