"""Open vSwitch's and OVN's programs, each set in a folder of its own, and their JSON-RPC."""

import json
import os
import signal
import socket
import subprocess

from audit.record import wait_until


class Folder:
    def __init__(self, path, daemons):
        self.path, self._daemons = path, daemons
        path.mkdir()
        places = ["OVS_RUNDIR", "OVS_DBDIR", "OVS_SYSCONFDIR", "OVN_RUNDIR", "OVN_SYSCONFDIR"]
        self.environment = dict.fromkeys(places, str(path))
        self.environment["PATH"] = os.environ["PATH"] + ":/usr/sbin"

    def run(self, command):
        words = command.split()
        done = subprocess.run(words, cwd=self.path, env=self.environment, capture_output=True)
        if done.returncode != 0:
            raise RuntimeError(f"{words[0]} failed in {self.path}: {done.stderr.decode()}")

    def start(self, command):
        self._daemons.append(daemon := Daemon(self, command))
        return daemon

    def socket(self, name):
        wait_until(f"{self.path / name} listens", (self.path / name).exists)
        return self.path / name


class Daemon:
    def __init__(self, folder, command):
        self._folder, self._words = folder, command.split()
        self.start()

    def start(self):
        program, folder = self._words[0], self._folder
        with (folder.path / f"{program}.log").open("a") as log:
            self._child = subprocess.Popen(
                self._words, cwd=folder.path, env=folder.environment, stderr=log
            )
        self.pid = self._child.pid

    def stop(self):
        self._child.kill()
        self._child.wait()

    def pause(self):
        """Returns what wakes it."""
        self._child.send_signal(signal.SIGSTOP)
        return lambda: self._child.send_signal(signal.SIGCONT)

    def ask(self, method, *params):
        with Rpc(self._folder.socket(f"{self._words[0]}.{self.pid}.ctl")) as control:
            return control.call(method, *params)


class Rpc:
    def __init__(self, path):
        self._path, self._socket, self._unread = path, socket.socket(socket.AF_UNIX), ""

    def __enter__(self):
        self._socket.connect(str(self._path))
        return self

    def __exit__(self, *_):
        self._socket.close()

    def call(self, method, *params):
        self._socket.sendall(json.dumps({"id": 0, "method": method, "params": params}).encode())
        reply = self.receive()
        if reply["error"]:
            raise ConnectionError(f"{method}: {reply['error']}")
        return reply["result"]

    def receive(self):
        while True:
            try:
                message, end = json.JSONDecoder().raw_decode(self._unread)
                self._unread = self._unread[end:]
                return message
            except json.JSONDecodeError:
                if not (more := self._socket.recv(1 << 20)):
                    raise ConnectionError(f"{self._path} hung up") from None
                self._unread += more.decode()
