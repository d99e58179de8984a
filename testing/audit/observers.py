"""Records what `status`, `tail`, `sync`, market data and the ledgers' databases show while the audit runs."""

import random
import sqlite3
import subprocess
import threading
import time
from contextlib import closing, suppress

import websocket
from cluster import unguarded, wait_for
from layout import producer
from venue import BY_SYMBOL, LISTINGS, TRADED, multiple


class Observers:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record = cluster, record
        self.random = random.Random(f"{seed}/reads")
        self.stopping = threading.Event()
        self.tails, self.threads = [], []
        self.highest = {}  # By (ledger, its disk, stream).

    def start(self, subscribers_key):
        self.record.ledger_progress = {stream: [] for stream in self.record.layout.names("trades")}
        for stream in self.record.layout.streams():
            self.record.tails[stream] = []
            tail = subprocess.Popen(self.cluster.command("tail", "--stream", stream, "--from", 1), text=True,
                                    stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            self.tails.append(tail)
            self._spawn(self._follow, stream, tail)
        self._spawn(self._repeat, self._ask_status, 0.05)
        self._spawn(self._repeat, self._read_somewhere, 1)
        self._spawn(self._repeat, self._ask_ledgers, 0.05)
        self._spawn(self._repeat, lambda: self._watch_market(subscribers_key), 0.2)

    def stop(self):
        self.stopping.set()
        for tail in self.tails:
            tail.terminate()
        for thread in self.threads:
            thread.join()

    def await_status(self, what, condition):
        """The first status that was asked for after this call and meets the condition."""
        now = time.time()

        def latest():
            return next((status for started, _, status in self.record.statuses[-1:]
                         if started > now and condition(status)), None)

        return wait_for(what, latest)

    def posted(self, stream):
        progress = self.record.ledger_progress[stream]
        return progress[-1][1] if progress else 0

    def ledgers_hold(self, stream, last):
        """Whether every ledger has all of a trades or changes stream."""
        kind, group = stream.split("-")
        with suppress(sqlite3.Error):
            return all(self.cluster.query_ledger(name, f"SELECT count(*) FROM {kind} WHERE oms_group = {group}"
                                                       f" AND id <= {last}") == [(last,)]
                       for name in self.cluster.members("ledger"))

    def holders(self, stream):
        return self.cluster.members(producer(stream)) + self.cluster.members("bus-1")

    def _spawn(self, target, *arguments):
        self.threads.append(threading.Thread(target=target, args=arguments, daemon=True))
        self.threads[-1].start()

    def _repeat(self, step, pause):
        while not self.stopping.wait(pause):
            step()

    def _follow(self, stream, tail):
        for row in tail.stdout:
            if not row.startswith("id,") and row.endswith("\n"):
                self.record.tails[stream].append((time.time(), unguarded(row[:-1])))
        if not self.stopping.is_set():
            self.record.tail_exits.append((stream, tail.wait(), tail.stderr.read()))

    def _ask_status(self):
        started = time.time()
        status = self.cluster.status()
        self.record.statuses.append((started, time.time(), status))

    def _read_somewhere(self):
        stream = self.random.choice(self.record.layout.streams())
        end = len(self.record.tails[stream])
        first = self.random.choice((self.random.randint(1, end + 1), max(1, end - 300)))
        node = self.random.choice([name for name in self.holders(stream) if name not in self.cluster.frozen] or [None])
        if node:
            self.record.reads.append(self.cluster.sync(node, stream, first, first + self.random.randint(0, 600)))

    def _ask_ledgers(self):
        for name in self.cluster.members("ledger"):
            # It may not have made its tables yet, or have just been killed.
            with suppress(sqlite3.Error), self.cluster.disk_lock(name):
                if name not in self.cluster.frozen:
                    self._ask_ledger(name)

    def _ask_ledger(self, name):
        for group, (stream, progress) in enumerate(self.record.ledger_progress.items(), 1):
            rows = self.cluster.query_ledger(name, f"SELECT max(id) FROM trades WHERE oms_group = {group}")
            highest = rows[0][0] or 0
            place = name, self.cluster.disks[name], stream
            if highest < self.highest.get(place, 0):
                self.record.ledger_lapses.append((name, stream, self.highest[place], highest))
            self.highest[place] = highest
            if highest > self.posted(stream):
                progress.append((time.time(), highest))

    def _watch_market(self, key):
        with suppress(OSError), closing(websocket.Connection(
                random.choice(self.cluster.gateways["websocket_port"]), self.cluster.authority, key)) as connection:
            connection.log_on(random.getrandbits(40), 1, True, 0, 0)
            for instrument in TRADED:
                connection.send({"type": "subscribe", "symbol": LISTINGS[instrument].symbol})
            while not self.stopping.is_set():
                message = connection.receive(0.1) or {}
                if message.get("type") in ("book_gap", "failed"):
                    return
                for trade in message.get("trades", ()):
                    instrument = BY_SYMBOL[message["symbol"]]
                    self.record.prints.append((
                        instrument, trade["side"], multiple(trade["price"], LISTINGS[instrument].tick),
                        multiple(trade["quantity"], LISTINGS[instrument].lot), websocket.decode_stamp(trade)))
