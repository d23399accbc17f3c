"""Work that goes on beside Neutron's API, in one process of each server."""

import fcntl
import functools
import tempfile
from collections.abc import Callable
from typing import Any

from neutron.service import RpcWorker
from neutron.worker import NeutronBaseWorker
from neutron_lib.callbacks import events, registry, resources
from oslo_service import loopingcall

_TAKEOVER_PAUSE_S = 1


class Background(NeutronBaseWorker):
    """Each job comes with the pause between its runs. Neutron's own periodic worker has a fixed rate, and warns of each run that takes longer.

    `neutron-rpc-server` starts no worker of a driver, and a web server's threads may run only during a request.
    So this also starts in each RPC worker. Whichever process gets the lock does the work, until it ends.
    """

    def __init__(self, *jobs: tuple[Callable[[], None], int]) -> None:
        super().__init__(worker_process_count=0)
        self._jobs = jobs
        self._loops: list[Any] = []
        # The workers inherit the file, but no lock on it.
        self._lock = tempfile.TemporaryFile()
        registry.subscribe(self._on_worker_started, resources.PROCESS, events.AFTER_INIT)

    def _on_worker_started(self, _resource: str, _event: str, its_start: Any, **_: Any) -> None:
        if isinstance(getattr(its_start, "__self__", None), RpcWorker):
            self._start_loops()

    def start(self) -> None:
        super().start(desc="hitless")
        self._start_loops()

    def _start_loops(self) -> None:
        """A SIGHUP starts an RPC worker again."""
        if not self._loops:
            self._loops = [loopingcall.DynamicLoopingCall(functools.partial(self._run, *job)) for job in self._jobs]
            for loop in self._loops:
                loop.start()

    def _run(self, work: Callable[[], None], pause_s: int) -> int:
        try:
            fcntl.lockf(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            return _TAKEOVER_PAUSE_S
        work()
        return pause_s

    def wait(self) -> None:
        for loop in self._loops:
            loop.wait()

    def stop(self) -> None:
        while self._loops:
            self._loops.pop().stop()

    def reset(self) -> None:
        pass
