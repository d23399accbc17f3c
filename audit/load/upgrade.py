"""The weekly upgrade of docs/install.md between two builds: forward, back, forward again, and then the level is raised."""

import signal
import time
from asyncio import sleep

from .clients import ANY_VERSION
from .faults import alive, until


async def there_and_back(faults, earlier):
    restarted = {}

    async def levels():
        body = (await faults.clients.insist("cluster", "GET", "/v1/cluster"))[1]
        return body.get("level"), {c["name"]: c["level"] for c in body.get("controllers", [])}

    async def controllers():
        for name in faults.controllers:
            await faults.command("cluster", "wait")
            was_earlier, since, restarted[name] = faults.runs_earlier_build(name), restarted.get(name, 0), time.time()
            await faults.restart("upgrade", name, 0, signal.SIGTERM)
            if was_earlier:
                faults.note({"k": "span", "kind": "earlier", "do": "earlier build", "who": [name], "t0": since, "t1": time.time()})
        await faults.command("cluster", "wait")

    async def agents():
        for switch in faults.switches:
            await faults.upgrade_agent("agent-upgrade", switch)

    async def expect(what, level, holds=True):
        found = await levels()
        faults.note({"k": "count", "what": "steps of the upgrade"})
        if found[0] != level or not holds:
            faults.trouble("upgrade", f"{what}: the cluster's and the controllers' levels are {found}")

    first = (await levels())[0]
    for build, parts in (faults.build, (controllers, agents)), (earlier, (controllers, agents)), (faults.build, (agents, controllers)):
        faults.class_path = f"{build}/cli/target/lib/*"
        print(f"       {' and '.join(part.__name__ for part in parts)} go to {build}", flush=True)
        await parts[0]()
        code, said = await faults.command("cluster", "raise-level")
        # Controllers of the earlier build know no higher level, so they have nothing to refuse.
        await expect(f"halfway to {build}, raise-level exited with {code} and said {said}", first, code != 0 or (build, parts[0]) != (faults.build, controllers))
        await sleep(5)
        await parts[1]()
        await expect(f"on {build}", first)
        await sleep(5)
    faults.clients.changes.confirming = ANY_VERSION
    highest, said = max((await levels())[1].values()), ""

    async def raised():
        nonlocal said
        code, said = await faults.command("cluster", "raise-level")
        return code == 0
    await expect("it was to be raised" if await until(raised, 60) else f"raise-level said {said}", highest, highest > first)
    await sleep(10)
    # An older controller must now stop with a message, and leave its disk as it was.
    async with faults.locks["c3"]:
        with faults.span("older after the raise", ["c3"], "controller", "asleep"):
            await faults.end("c3", signal.SIGTERM)
            faults.class_path = f"{earlier}/cli/target/lib/*"
            faults.start("c3")
            faults.class_path = f"{faults.build}/cli/target/lib/*"
            if not await until(lambda: not alive(faults.process("c3")), 60):
                faults.trouble("upgrade", "a controller of the earlier build still ran 60 s after it was started at the raised level")
                await faults.end("c3")
            faults.start("c3")
            await faults.ready("c3")
    await sleep(10)
