"""Records what `status`, `tail`, `sync` and the ledger's database show while the audit runs."""

import random
import sqlite3
import subprocess
import threading
import time
from contextlib import suppress

from cluster import wait_for
from layout import producer


class Observers:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record = cluster, record
        self.random = random.Random(f"{seed}/reads")
        self.stopping = threading.Event()
        self.tails, self.threads = [], []

    def start(self):
        self.record.ledger_progress = {stream: [] for stream in self.record.layout.names("trades")}
        for stream in self.record.layout.streams():
            self.record.tails[stream] = []
            tail = subprocess.Popen(self.cluster.command("tail", "--stream", stream, "--from", 1), text=True,
                                    stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            self.tails.append(tail)
            self._spawn(self._follow, stream, tail)
        self._spawn(self._repeat, self._ask_status, 0.05)
        self._spawn(self._repeat, self._read_somewhere, 1)
        self._spawn(self._repeat, self._ask_ledger, 0.05)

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
                self.record.tails[stream].append((time.time(), row[:-1]))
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

    def _ask_ledger(self):
        with suppress(sqlite3.Error):  # The ledger has not made its tables yet, or has just been killed.
            for group, (stream, progress) in enumerate(self.record.ledger_progress.items(), 1):
                highest = self.cluster.query_ledger(f"SELECT max(id) FROM trades WHERE oms_group = {group}")[0][0] or 0
                if highest != self.posted(stream):
                    progress.append((time.time(), highest))
