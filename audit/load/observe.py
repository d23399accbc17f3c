"""Two processes beside the clients: one sends and captures probes, and one dumps tables. Each writes its own part of the record."""

import json
import os
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time

from . import model

MARK = b"under-load"


def frame(tag, address, n, protocol=17):
    udp = struct.pack("!4H", 1024, 53, 8 + len(MARK) + 4, 0) + MARK + struct.pack("!I", n)
    ip = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(udp), 0, 64, protocol, 0) + socket.inet_aton("10.8.0.1") + socket.inet_aton(address)
    ip = ip[:10] + struct.pack("!H", -sum(struct.unpack("!10H", ip)) % 0xFFFF) + ip[12:]
    whole = bytes.fromhex("020000000001020000000099") + struct.pack("!3H", 0x8100, tag, 0x800) + ip + udp
    return struct.pack("!H", len(whole)) + whole


def probe(lab, count, rate, file, sending, stop):
    """Lines: `s STREAM TIME` for probe number 0, 1..., or `z` for one of IP protocol 0;
    `a NUMBER TIME SWITCH PORT VLAN MAC DSCP`; `u SWITCH FROM TO` while unplugged."""
    streams, parent = model.streams(count), os.getppid()
    turns = [i for round_ in range(9) for i, stream in enumerate(streams) if stream[4] > round_]
    where = {s["id"]: s["frames"].removeprefix("unix:") for s in lab["switches"]}
    unplugged = {(leaf, port): time.time() for leaf in model.leaves(count) for port in (1, 2, 3)}
    plugs, ends, buffers, n, turn, due, dialled = {}, {}, {}, 0, 0, time.time(), 0
    with open(file, "w") as out:
        while not stop.is_set() and os.getppid() == parent:
            if unplugged and time.time() > dialled + .05:
                dialled = time.time()
                for leaf, port in list(unplugged):
                    plug = socket.socket(socket.AF_UNIX)
                    plug.setblocking(False)
                    try:
                        plug.connect(f"{where[leaf]}/p{port}" if lab["dataplane"] == "ovs" else where[leaf])
                        lab["dataplane"] == "ovs" or plug.send(f"{leaf} {port}\n".encode())
                    except OSError:
                        plug.close()
                        continue
                    plugs[leaf, port], ends[plug], buffers[plug] = plug, (leaf, port), b""
                    print("u", leaf, unplugged.pop((leaf, port)), time.time(), file=out)
            due = max(due, time.time() - .01)
            while due <= time.time():
                due, turn = due + 1 / rate, turn + 1
                i = turns[turn % len(turns)]
                leaf, port, tag = streams[i][:3]
                if sending.is_set() and (leaf, port) in plugs:
                    try:  # A frame that a frozen switch has no room for was never sent.
                        now = time.time()
                        plugs[leaf, port].send(frame(tag, model.dst(leaf), n))
                        print("s", i, now, file=out)
                        n += 1
                        if turn % 101 == 0:
                            plugs[leaf, port].send(frame(tag, model.dst(leaf), n, 0))
                            print("z", i, now, file=out)
                            n += 1
                    except OSError:
                        pass
            for plug in select.select(list(ends), [], [], .001)[0]:
                try:
                    got = plug.recv(1 << 16)
                except OSError:
                    got = b""
                if not got:
                    unplugged[ends[plug]] = time.time()
                    del plugs[ends.pop(plug)], buffers[plug]
                    plug.close()
                    continue
                data = buffers[plug] + got
                while len(data) >= 2 and len(data) >= (end := 2 + int.from_bytes(data[:2], "big")):
                    f, data = data[2:end], data[end:]
                    if MARK in f:
                        tag = int.from_bytes(f[14:16], "big") & 0xFFF if f[12:14] == b"\x81\0" else 0
                        print("a", int.from_bytes(f.partition(MARK)[2][:4], "big"), time.time(), *ends[plug], tag, f[:6].hex(":"), f[19] >> 2, file=out)
                buffers[plug] = data


def ofctl(target, verb, *words):
    done = subprocess.run(["ovs-ofctl", "-O", "OpenFlow14", "--no-names", "--timeout=15", verb, target, *words], capture_output=True, text=True)
    return done.stdout if done.returncode == 0 else None


def meaning(table, text):
    """A flow of the tables in docs/agent.md, in the words of model.flows."""
    def get(pattern, shift=0, mask=0xFFFF):
        return int(found[1], 0) >> shift & mask if (found := re.search(pattern, text)) else None
    if table == 1:
        return "a %s %s" % (get(r"in_port=(\d+)"), get(r"dl_vlan=(\d+)"))
    if table == 6:
        return "m %s %s %s" % (get(r"metadata=(\w+)", 32), get(r"dl_vlan=(\d+)"), "".join(re.findall(r"set_field:([\w:]+)->eth_dst", text)))
    if table == 5:
        return "r %s %s %s %s %s %s" % (get(r"priority=(\d+)"), "".join(re.findall(r"nw_dst=([\d./]+)", text)), get(r"nw_tos=(\d+)", 2),
                                        get(r"(\d+)->ip_dscp"), get(r"write_metadata:(\w+)", 32), get(r"(\d+)->vlan_vid", 0, 0xFFF))
    return f"t {table}"


def dump(switch, known):
    """The switch's flows by tenant number, or None if it didn't answer. `packets` sums each tenant's counters of rules."""
    t0, text = time.time(), ofctl(switch["openflow"], "dump-flows")
    if text is None:
        return None
    event = {"k": "dump", "switch": switch["id"], "t0": t0, "t1": time.time(), "flows": {}, "packets": {}, "rules": 0}
    for cookie, table, packets, rest in re.findall(r"cookie=(\w+),.*? table=(\d+), n_packets=(\d+),.*? (priority=.*)", text):
        if owner := int(cookie, 16) & 0xFFFFFFFF:
            if (table, rest) not in known:
                known[table, rest] = meaning(int(table), rest)
            event["flows"].setdefault(owner, []).append(known[table, rest])
            if table == "5":
                event["rules"] += 1
                event["packets"][owner] = event["packets"].get(owner, 0) + int(packets)
    return event


def dumps(lab, file, stop):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # If it died while waiting, the parent's stop.set() would never return.
    lock, known, parent = threading.Lock(), {}, os.getppid()

    def watch(switch):
        while not stop.wait(len(lab["switches"]) / 8) and os.getppid() == parent:
            if event := dump(switch, known):
                with lock:
                    print(json.dumps(event), file=out)
    with open(file, "w") as out:
        threads = [threading.Thread(target=watch, args=[switch]) for switch in lab["switches"]]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
