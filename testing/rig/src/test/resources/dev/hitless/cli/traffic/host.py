"""What runs on a host of RealTrafficIT. It obeys a word per line, and answers each with its counts as JSON.

Every tenant has the same addresses and ports, so only the time to live tells whose a packet is. Each spine writes a
DSCP of its own, which tells the path that a packet took.
"""
import collections, hashlib, itertools, json, os, signal, socket, struct, subprocess, sys, tempfile, threading

OWN_TTL, PEER, SCRATCH = int(sys.argv[1]), sys.argv[2], sys.argv[3]
PORT, EVERY_PROTOCOL, SO_RCVBUFFORCE, MOST_HOPS = 5001, 3, 33, 8
# A link between two Open vSwitches queues 100 frames, and an overrun would look like a fault of the update.
WINDOW_BYTES = 12_000
ON_LEASE = """#!/bin/sh
PATH=$PATH:/usr/sbin:/sbin
[ -n "$ip" ] || exit 0
ip link set eth0 mtu $mtu
ip address replace $ip/$mask dev eth0
ip route replace default via $router
echo "$1 $ip/$mask router $router dns $dns mtu $mtu"
"""

counts = collections.defaultdict(int)
stopping, senders, dhcp_clients = threading.Event(), [], []


def spawn(work, *arguments):
    def guarded():
        try:
            work(*arguments)
        except Exception as failure:
            counts["failure"] = f"{work.__name__}: {failure!r}"

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def raw_socket(protocol):
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    wire.bind(("eth0", protocol))
    return wire


def tcp_socket():
    connection = socket.socket()
    for option in socket.SO_SNDBUF, socket.SO_RCVBUF:
        connection.setsockopt(socket.SOL_SOCKET, option, WINDOW_BYTES)
    return connection


def is_arp_or_dhcp(frame: bytes) -> bool:
    return frame[12:14].hex() == "0806" or (frame[23] == 17 and frame[34:38].hex() in ("00430044", "00440043"))


def keep_a_lease() -> None:
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        with open(f"{folder}/on-lease", "w") as script:
            script.write(ON_LEASE)
        os.chmod(script.name, 0o700)
        command = ["setpriv", "--pdeathsig", "KILL", "busybox", "udhcpc", "-f", "-i", "eth0", "-O", "mtu", "-s", script.name]
        dhcp_clients.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True))
        for line in dhcp_clients[0].stdout:
            counts["lease"] = line.strip()
            counts["leases"] += 1


def watch(wire):
    while True:
        frame, (_, _, direction, _, _) = wire.recvfrom(64)
        if is_arp_or_dhcp(frame) and (direction == socket.PACKET_OUTGOING or frame[6:12].hex() == "020000000001"):
            continue
        if direction == socket.PACKET_OUTGOING:
            counts["sent"] += 1
        elif frame[12:14] == b"\x08\x00" and 0 <= OWN_TTL - frame[22] <= MOST_HOPS:
            counts["received"] += 1
            counts["spine"] = frame[15] >> 2
        else:
            counts["strangers"] += 1


def download(listener):
    connection, digest = listener.accept()[0], hashlib.sha256()
    while chunk := connection.recv(WINDOW_BYTES):
        digest.update(chunk)
        counts["tcpBytes"] += len(chunk)
    connection.close()
    counts["tcpDigest"] = digest.hexdigest()


def upload():
    digest = hashlib.sha256()
    with tcp_socket() as connection:
        connection.connect((PEER, PORT))
        while not stopping.wait(0.005):
            chunk = os.urandom(WINDOW_BYTES)
            connection.sendall(chunk)
            digest.update(chunk)
            counts["tcpBytes"] += len(chunk)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    counts["tcpDigest"] = digest.hexdigest()


def ping():
    command = ["setpriv", "--pdeathsig", "KILL", "ping", "-f", "-q", "-n", PEER]
    flood = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    stopping.wait()
    flood.send_signal(signal.SIGINT)
    counts["pings"] = int(flood.communicate()[0].split(" packets transmitted")[0].split()[-1])


def forge(tenant_numbers, own_vlan, other_vlans):
    """Writes the tags that the fabric uses on its links, bare and behind every stack of VLAN tags worth trying."""
    stacks = [[], [0], [own_vlan]] + [stack for vlan in other_vlans for stack in ([vlan], [own_vlan, vlan], [0, vlan])]
    header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 46, 0, OWN_TTL, 17, 0, bytes(4), socket.inet_aton(PEER))
    wire = raw_socket(0)
    for step in itertools.count():
        for tenant, version, stack in itertools.product(tenant_numbers, [0, 1, 20 * step, 0xFFFFFFFF], stacks):
            if stopping.wait(0.004):
                return
            tags = b"".join(struct.pack("!HH", 0x8100, vlan) for vlan in stack)
            wire.send(struct.pack("!HIHI", 0x0200, tenant, 0x0200, version) + tags + b"\x08\x00" + header + bytes(26))
            counts["forgedOnOwnVlan"] += stack == [own_vlan]


print("{}", flush=True)
for line in sys.stdin:
    match line.split():
        case ["watch"]:
            spawn(watch, raw_socket(EVERY_PROTOCOL))
        case ["lease"] if dhcp_clients:
            dhcp_clients[0].send_signal(signal.SIGUSR1)
        case ["lease"]:
            spawn(keep_a_lease)
        case ["listen"]:
            listener = tcp_socket()
            listener.bind(("", PORT))
            listener.listen()
            spawn(download, listener)
        case ["send"]:
            senders += [spawn(ping), spawn(upload)]
        case ["forge", *arguments]:
            senders.append(spawn(forge, *map(json.loads, arguments)))
        case ["stop"]:
            stopping.set()
    print(json.dumps({**counts, "sending": any(sender.is_alive() for sender in senders)}), flush=True)
