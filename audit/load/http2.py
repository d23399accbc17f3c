"""Just enough HTTP/2 and protobuf to misbehave at a controller's ports."""

import functools
import json
import socket
import ssl
import struct
import time


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


def fixed64(number, value):
    return varint(number << 3 | 1) + struct.pack("<Q", value)


def message(content):
    return struct.pack(">BI", 0, len(content)) + content


def frame(kind, flags, stream, payload):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


@functools.cache
def context(authority, certificate=None):
    tls = ssl.create_default_context(cafile=authority)
    tls.set_alpn_protocols(["h2"])
    if certificate:
        tls.load_cert_chain(f"{certificate}.pem", f"{certificate}.key")
    return tls


class Connection:
    """It blocks. It keeps the start of each answer's body, and ignores headers. Every failure is an OSError."""

    def __init__(self, port, tls, patience=10):
        self.socket = tls.wrap_socket(socket.create_connection(("127.0.0.1", port), patience), server_hostname="127.0.0.1")
        self.last, self.inbox, self.bodies, self.ended = -1, bytearray(), {}, set()
        self.windows, self.first_window, self.greeted = {0: 65535}, 65535, False
        self.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 1 << 30)) + frame(8, 0, 0, struct.pack(">I", 1 << 30)))
        self.read(patience, lambda: self.greeted)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()

    def send(self, data):
        self.socket.settimeout(30)
        self.socket.sendall(data)

    def open(self, path, *headers):
        def text(value):
            return (bytes([len(value)]) if len(value) < 127 else b"\x7f" + varint(len(value) - 127)) + value.encode()
        self.last += 2
        pairs = (":method", "POST"), (":scheme", "https"), (":authority", "127.0.0.1"), (":path", path), *headers
        self.windows[self.last] = self.first_window
        self.send(frame(1, 4, self.last, b"".join(b"\0" + text(name) + text(value) for name, value in pairs)))
        return self.last

    def grpc(self, path, content=None, end=True):
        stream = self.open(path, ("content-type", "application/grpc"), ("te", "trailers"))
        if content is not None:
            self.write(stream, message(content), end)
        return stream

    def post(self, token, path, body):
        self.write(self.open(path, ("authorization", "Bearer " + token)), json.dumps(body).encode())

    def write(self, stream, body, end=True):
        for at in range(0, len(body), 16000):
            part = body[at:at + 16000]
            if not self.read(30, lambda: stream in self.ended or min(self.windows[0], self.windows[stream]) >= len(part)):
                raise TimeoutError("the controller takes no more")
            if stream in self.ended:
                return
            self.windows[0] -= len(part)
            self.windows[stream] -= len(part)
            self.send(frame(0, end and at + 16000 >= len(body), stream, part))

    def is_answered(self, stream, seconds):
        self.read(seconds, lambda: self.bodies.get(stream) or stream in self.ended)
        return bool(self.bodies.get(stream))

    def read(self, seconds, done=lambda: False):
        end = time.time() + seconds
        while not done() and time.time() < end:
            self.socket.settimeout(max(.001, end - time.time()))
            try:
                more = self.socket.recv(1 << 20)
            except TimeoutError:
                break
            if not more:
                raise ConnectionError("closed")
            self.inbox += more
            while len(self.inbox) >= 9 and len(self.inbox) >= 9 + (size := int.from_bytes(self.inbox[:3], "big")):
                head, payload = struct.unpack(">BBI", self.inbox[3:9]), bytes(self.inbox[9:9 + size])
                del self.inbox[:9 + size]
                self.take(*head, payload)
        return done()

    def take(self, kind, flags, stream, payload):
        if kind == 0 and len(self.bodies.setdefault(stream, b"")) < 1 << 16:
            self.bodies[stream] += payload
        if kind == 3 or kind in (0, 1) and flags & 1:
            self.ended.add(stream)
        if kind == 8 and stream in self.windows:
            self.windows[stream] += int.from_bytes(payload, "big")
        if kind == 4 and not flags:
            self.first_window, self.greeted = dict(struct.iter_unpack(">HI", payload)).get(4, self.first_window), True
        if kind in (4, 6) and not flags:
            self.send(frame(kind, 1, 0, payload if kind == 6 else b""))
