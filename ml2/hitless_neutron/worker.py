"""Work that goes on beside Neutron's API."""

from collections.abc import Callable

from neutron.worker import NeutronBaseWorker
from oslo_service import loopingcall


class Repeating(NeutronBaseWorker):
    """It pauses between runs. Neutron's own periodic worker has a fixed rate, and warns of each run that takes longer."""

    def __init__(self, work: Callable[[], None], pause_s: int) -> None:
        super().__init__(worker_process_count=0)

        def run() -> int:
            work()
            return pause_s

        self._loop = loopingcall.DynamicLoopingCall(run)

    def start(self) -> None:
        super().start(desc="hitless")
        self._loop.start()

    def wait(self) -> None:
        self._loop.wait()

    def stop(self) -> None:
        self._loop.stop()

    def reset(self) -> None:
        pass
