"""Carries out the calls of `guest.Guest`: a line of JSON for each, and one for its result."""

import json
import socket
import sys
from operator import attrgetter

from ..plan import GUEST_NAME
from .machine import Machine

if socket.gethostname() != GUEST_NAME:
    sys.exit("This runs only in the guest. Use: python3 -m audit.kernel")
machine = Machine()
stream = socket.create_connection((sys.argv[1], int(sys.argv[2]))).makefile("rw")
while line := stream.readline():
    method, *arguments = json.loads(line)
    print(json.dumps(attrgetter(method)(machine)(*arguments)), file=stream, flush=True)
