"""A client's socket, with or without TLS, that never blocks for longer than it is told."""

import select
import socket
import ssl
import time
from contextlib import suppress

HEARTBEAT_S = 0.5
# A long replay must leave time for heartbeats.
MOST_BYTES_A_READ = 1 << 16


class Closed(ConnectionError):
    """The gateway ended the connection and named a cause."""

    def __init__(self, cause, detail):
        self.cause = cause
        super().__init__(f"{cause}: {detail}")


class Link:
    def __init__(self, address, authority, heartbeat_s=HEARTBEAT_S):
        self.heartbeat_s = heartbeat_s
        self.socket = socket.create_connection(address, timeout=3 * heartbeat_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if authority:
            context = ssl.create_default_context(cafile=authority)
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            self.socket = context.wrap_socket(self.socket, server_hostname=address[0])
        self.socket.setblocking(False)
        self.incoming, self.outgoing = bytearray(), bytearray()
        self.heard = self.spoke = time.time()

    def write(self, data):
        self.outgoing += data
        self.spoke = time.time()

    def take(self, count):
        data = bytes(self.incoming[:count])
        del self.incoming[:count]
        return data

    def owes_heartbeat(self):
        return time.time() - self.spoke > self.heartbeat_s / 2

    def transfer(self, wait):
        readable, writable, _ = select.select([self.socket], [self.socket] if self.outgoing else [], [], wait)
        if readable:
            self._read()
        elif time.time() - self.heard > 3 * self.heartbeat_s:
            raise ConnectionError("the gateway is silent")
        if writable:
            self.flush()

    def flush(self):
        try:
            del self.outgoing[:self.socket.send(self.outgoing)]
        except ssl.SSLWantWriteError:
            return

    def close(self):
        self.socket.close()

    def _read(self):
        """Takes all that has come. With TLS a call gives one record, and what is left would count as the venue's delay."""
        known = len(self.incoming)
        with suppress(ssl.SSLWantReadError, BlockingIOError):
            while len(self.incoming) - known < MOST_BYTES_A_READ:
                try:
                    data = self.socket.recv(1 << 16)  # More than a TLS record, so that none is left half read.
                except ConnectionResetError:
                    data = b""
                if not data and len(self.incoming) == known:
                    raise ConnectionError("closed")
                if not data:
                    break
                self.incoming += data
                self.heard = time.time()
