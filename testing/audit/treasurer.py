"""Deposits and withdraws through the commands while nodes fail, and sends each again until it has an answer."""

import itertools
import random
import threading
import time

from cluster import in_parallel, wait_for
from record import Transfer
from venue import ASSETS

MORE_THAN_ANYONE_HAS = 4 * 10**18
KEY_TAKEN = "was used for"


class Treasurer(threading.Thread):
    def __init__(self, cluster, record, accounts, seed):
        super().__init__(daemon=True)
        self.cluster, self.record, self.accounts = cluster, record, accounts
        self.random = random.Random(f"{seed}/transfers")
        self.trading = self.stopping = self.busy = False

    def run(self):
        draw = self.random
        # Neighbouring keys differ only outside ASCII.
        keys = (f"Überweisung {number}-{letter}" for number in itertools.count() for letter in "äö")
        while not self.stopping:
            self.busy = True
            if self.trading and draw.random() < 0.25:
                self.repeat(draw.choice(self.record.transfers))
            elif self.trading and draw.random() < 0.2:
                self._rival(draw.choice(self.record.transfers))
            elif self.trading and draw.random() < 0.2:
                self._race(next(keys))
            elif self.trading:
                units = draw.choices((1, -1, 0), (5, 4, 1))[0] * draw.randint(1, 10**9) or -MORE_THAN_ANYONE_HAS
                self.transfer(next(keys), draw.choice(self.accounts), draw.choice(list(ASSETS)), units)
            self.busy = False
            time.sleep(0.4)

    def await_rest(self):
        wait_for("the last transfer to be answered", lambda: not self.busy)

    def repeat(self, transfer):
        self.transfer(*transfer[:4])

    def transfer(self, key, account, asset, units):
        started = time.time()
        for attempt in itertools.count(1):
            done = self.cluster.attempt("deposit" if units > 0 else "withdraw", "--account", account, "--asset", asset,
                                        "--amount", abs(units), "--id", key)
            transfer = Transfer(key, account, asset, units, not done.returncode, attempt, started, time.time())
            if not done.returncode or "insufficient funds" in done.stderr:
                self.record.transfers.append(transfer)
                return transfer
            if KEY_TAKEN in done.stderr:
                self.record.rivals.append(transfer)
                return transfer
            if self.stopping:
                return transfer

    def _rival(self, transfer):
        """Gives a key to the next account, which with two groups is in the other one."""
        self.transfer(transfer.key, 1 + transfer.account % 2, transfer.asset, 1 + abs(transfer.units) % 10**9)

    def _race(self, key):
        in_parallel(lambda account: self.transfer(key, account, 0, 7), (1, 2))
