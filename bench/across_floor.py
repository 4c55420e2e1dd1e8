"""A bare pipeline: datagrams that take a payment's hops between the same hosts, with one sync and no other work.

Its waits are the least that any bank with those hops could have there. The rest of a payment's wait is the bank's own.
"""

import contextlib
import json
import os
import random
import socket
import tempfile
import threading
import time

from across_hosts import Host

PORT = 7098
PER_SECOND = 50


class Relay(contextlib.AbstractContextManager["Relay"]):
    """Passes each datagram to the next host of its route, and times those whose route ends here."""

    def __init__(self, host: str, data: str) -> None:
        self.host, self.data, self.is_open = host, data, True
        self.waits_ms: list[float] = []
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((host, PORT))
        self.socket.settimeout(0.2)
        self.thread = threading.Thread(target=self.serve)
        self.thread.start()

    def __exit__(self, *_: object) -> None:
        self.is_open = False
        self.thread.join()
        self.socket.close()

    def serve(self) -> None:
        # It must not wait for a core behind the bank. Only root may ask for that.
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -15)
        with tempfile.TemporaryFile(dir=self.data, buffering=0) as log:
            log.write(bytes(4096))
            while self.is_open:
                with contextlib.suppress(TimeoutError):
                    sent, syncs, route = json.loads(self.socket.recv(4096))
                    if syncs:
                        os.pwrite(log.fileno(), os.urandom(256), 0)
                        os.fdatasync(log.fileno())
                    self.forward(sent, route)

    def forward(self, sent: float, route: list[tuple[str, bool]]) -> None:
        if not route:
            self.waits_ms.append(1000 * (time.monotonic() - sent))
            return
        (host, syncs), *rest = route
        self.socket.sendto(json.dumps([sent, syncs, rest]).encode(), (host, PORT))

    def probe(self, hosts: list[Host], zone: str, leader: Host, seconds: float) -> list[float]:
        """Sends at a steady rate through this zone's machines, and returns the waits. `hosts` are those that are up."""
        fronts, stores = ([it.name for it in hosts if it.zone == zone and it.has(role)] for role in ("signer", "store"))
        follower = next(it.name for it in hosts if it.has("sequencer") and it != leader)
        self.waits_ms, began = [], time.monotonic()
        for number in range(int(seconds * PER_SECOND)):
            time.sleep(max(0, began + number / PER_SECOND - time.monotonic()))
            front = random.choice(fronts)
            route = [front, random.choice(stores), front, leader.name, follower, leader.name, front, self.host]
            self.forward(began + number / PER_SECOND, [(host, host == follower) for host in route])
        return self.waits_ms
