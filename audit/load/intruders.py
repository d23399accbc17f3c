"""Holders of revoked certificates, who knock at every controller for the whole of a run, and so also while it starts."""

import asyncio
import contextlib
import hashlib
import shutil
import subprocess
import time

from . import http2
from .http2 import field, fixed64

SECRET = "hitless_chosen-by-the-holder-of-a-revoked-certificate"
TOKEN = field(1, "token/" + hashlib.sha256(SECRET.encode()).hexdigest()) + field(2, field(1, "intruder") + field(2, 3))
# A controller that is no member; an earlier certificate of a member; an earlier one of an agent.
HOLDERS = {"c9": "ledger", "c2": "ledger", "leaf-1": "agent"}


class Intruders:
    def __init__(self, faults):
        self.faults, self.clients, self.folder = faults, faults.clients, faults.dir / "stolen"

    async def steal(self):
        """Each certificate is tried before it is revoked, which shows that a knock can be answered."""
        shutil.copytree(self.faults.dir / "certificates", self.folder)
        await self.faults.command("fabric", "get", must=True)  # Its classes are kept, for later commands to start from.
        await self.faults.command("certs", "--dir", self.folder, "--controller", "c9,c2", "--agent", "leaf-1", must=True)
        for holder in HOLDERS:
            answered = await asyncio.to_thread(self.knock, holder, "c1", 0, 10)
            self.faults.note({"k": "knock", "holder": holder, "at": "c1", "t0": time.time(), "answered": answered, "revoked": False})
            serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", self.folder / f"{holder}.pem"], text=True)
            if (answer := await self.clients.administer("change", "POST", "/v1/revoked-certificates", {"id": serial.strip().partition("=")[2]}))[0] != 200:
                raise RuntimeError(f"a revocation got {answer}")
        await asyncio.sleep(2)

    def knock(self, holder, at, revision, patience=1):
        """The calls that were answered. A record applies only at the fabric's revision that it names, so there are several."""
        answered, tls = [], http2.context(self.faults.lab["ca"], self.folder / holder)
        with contextlib.suppress(OSError), http2.Connection(self.faults.port(at, HOLDERS[holder]), tls, patience) as link:
            if HOLDERS[holder] == "agent":
                return ["Connect"] * link.is_answered(link.grpc("/hitless.internal.AgentStream/Connect", b"", end=False), 2 * patience)
            answered += ["RollCall"] * link.is_answered(link.grpc("/hitless.replication.v1.Log/RollCall", field(1, holder)), patience)
            if revision:
                records = b"".join(field(4, field(8, field(1, n) + field(5, TOKEN))) for n in range(revision + 30, revision - 1, -1))
                parcel = field(1, holder) + fixed64(2, time.time_ns()) + field(3, 1) + records
                answered += ["Propose"] * link.is_answered(link.grpc("/hitless.replication.v1.Log/Propose", parcel), patience)
        return answered

    async def haunt(self, at):
        while self.clients.running:
            for holder in HOLDERS:
                if not self.faults.runs_earlier_build(at):
                    t0, answered = time.time(), await asyncio.to_thread(self.knock, holder, at, self.clients.revision)
                    if not self.faults.runs_earlier_build(at):
                        self.faults.note({"k": "knock", "holder": holder, "at": at, "t0": t0, "answered": answered, "revoked": True})
                await asyncio.sleep(.3)
        await self.clients.insist("intrusion", "GET", "/v1/tokens", key=("intruder", SECRET))
