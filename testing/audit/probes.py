"""Scripts for accounts of their own, on instruments that nobody else trades, while the traders go on."""

import csv
import json
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from pathlib import Path

import fix
import websocket
from cluster import Stuck, wait_for
from record import Clearing, Greed, Hold, Request
from venue import EVERY, PROBED
from visitor import FixVisitor, Visitor

LEAVER, GREEDY, REVOKED = 9, 10, 11  # With two groups, the first and last share one.
CLEARING_S = 15
CAPACITY = 40_000
CALM_S = 3


class Probes:
    def __init__(self, cluster, record):
        self.cluster, self.record = cluster, record
        self.revoked_keys = []

    def oms_group(self):
        return f"oms-{self.record.layout.group_of(LEAVER)}"

    def disconnect(self, crash_leader, crash):
        key = self._key(LEAVER)
        with self._resting("the connection closed", key) as (visitor, _):
            visitor.close()
        with self._resting("a second logon looked and left", key) as (visitor, _):
            self._visit(key).close()
        with self._resting("the connection closed as the leader was killed", key) as (visitor, _):
            visitor.close()
            crash_leader()
        with self._resting("the gateway was killed", key):
            crash(self.cluster.members("gateway")[0])

        with closing(self._visit(key, True, FixVisitor, "fix_port")) as session:
            replies = [session.call(fix.NEW_ORDER, {fix.CL_ORD_ID: f"left-{instrument}", **fix.order_fields(
                Request(LEAVER, 0, "new", instrument, True, price=100, quantity=10))}, fix.EXECUTION_REPORT)
                       for instrument in PROBED]
        self._await_clearing("a FIX connection closed", LEAVER, [fix.decode_report(reply).request for reply in replies])

        with self._resting("a FIX mass cancel of binary orders", key, False) as (visitor, orders):
            visitor.close()
            time.sleep(1)
            self._await_clearing("a connection closed that had not asked", LEAVER, orders, should_cancel=False)
            with closing(self._visit(key, False, FixVisitor, "fix_port")) as session:
                session.call(fix.MASS_CANCEL, {fix.CL_ORD_ID: "all", fix.MASS_CANCEL_TYPE: 7,
                                               fix.TRANSACT_TIME: fix.timestamp()}, fix.MASS_CANCEL_REPORT)

    def cancel_all_twice(self, without_a_group):
        """The second cancel passes over orders that the first is cancelling, one of them in a group that is away."""
        key = self._key(LEAVER)
        for first in ("cancel_all", "a disconnect"):
            with self._resting(f"{first}, then cancel_all", key) as (visitor, _), without_a_group():
                answers = visitor.outcomes([visitor.number("cancel_all", EVERY)], 0.5) if first == "cancel_all" else []
                visitor.close()
                with closing(self._visit(key)) as second:
                    answers += second.outcomes([second.number("cancel_all", EVERY)], 1.5)
                self.record.held_sweeps.append((first, answers))

    def revoke(self, crash_leader):
        self.revoked_keys = [self._key(REVOKED, serial) for serial in (1, 2)]
        with self._resting("the key was revoked", self.revoked_keys[1]) as (visitor, _):
            self.cluster.run("revoke", "trade", REVOKED, "--none-elsewhere")
            crash_leader()
            self.record.revoked.append(("at once", "its session", visitor.await_end()))
        self.record.revoked += self.try_keys("after a failover", self.revoked_keys)
        with self._resting("the next key's connection closed", self._key(REVOKED, 3)) as (visitor, _):
            visitor.close()

    def try_keys(self, when, keys):
        """What each key is told, on every gateway and protocol."""
        def over_websocket(*arguments):
            connection = websocket.Connection(*arguments)
            connection.log_on(1, 1, True, 0, 0)
            return connection

        attempts = []
        for port, log_on in (("port", Visitor), ("websocket_port", over_websocket), ("fix_port", FixVisitor)):
            for address in self.cluster.gateways[port]:
                for key in keys:
                    try:
                        log_on(address, self.cluster.authority, key).close()
                        told = "logged on"
                    except OSError as error:
                        told = getattr(error, "cause", str(error))
                    attempts.append((when, port, told))
        return attempts

    def amend_without_results(self, without_matching):
        """While matching cannot commit, order management cannot know which version of the order stands."""
        instrument, versions = PROBED[0], [(100, 10), (50, 20), (80, 15)]
        with closing(self._visit(self._key(LEAVER))) as visitor:
            orders = visitor.ask([visitor.number("new", instrument, buy=True, price=100, quantity=10)])
            with without_matching(f"matching-{self.record.layout.group_of(instrument)}"):
                for count, (price, total) in enumerate(versions[1:], 2):
                    before = self._frozen(LEAVER)
                    visitor.send_requests(
                        [visitor.number("amend", instrument, price=price, quantity=total, target=orders[0])])
                    frozen = self._await_other_frozen(visitor, before)
                    self.record.holds.append(Hold(instrument, versions[:count], frozen))
            self._await_reports(visitor, "amended", len(versions) - 1)
            self.record.holds.append(Hold(instrument, versions[-1:], self._frozen(LEAVER)))
            visitor.ask([visitor.number("cancel_all", EVERY)])
        self._await_clearing("cancel_all", LEAVER, orders)

    def cancel_without_the_bus(self):
        with self._resting("cancel_all without a bus", self._key(LEAVER), False) as (visitor, _):
            visitor.ask([visitor.number("cancel_all", EVERY)])

    def flood(self):
        key = self._key(GREEDY)
        self.cluster.run("capacity", "--table", "open_orders", "--rows", CAPACITY)
        time.sleep(CALM_S)
        calm = time.time() - CALM_S, time.time()
        for what in ("orders", "queries", "cancels of nothing", "cancels of its orders"):
            if what == "cancels of nothing":
                self.cluster.run("stop-account", "--account", GREEDY)
            start, pids = time.time(), self._pids()
            # A process of its own, so that it does not take the bystanders' turns in Python.
            done = subprocess.run([sys.executable, "-B", Path(__file__).with_name("greedy.py")], text=True, timeout=120,
                                  capture_output=True, input=json.dumps(
                                      [what, self.cluster.gateways["port"][0], str(self.cluster.authority or ""), key]))
            if done.returncode:
                raise Stuck(f"the flood of {what} failed: {done.stderr}")
            self.record.greed.append(Greed(what, calm, (start, time.time()), json.loads(done.stdout), CAPACITY,
                                           (pids, self._pids())))
        self.cluster.run("capacity", "--table", "open_orders", "--rows", 0)

    @contextmanager
    def _resting(self, what, key, cancel_on_disconnect=True):
        """Rests orders on two instruments, and notes what is left of them after the block."""
        with closing(self._visit(key, cancel_on_disconnect)) as visitor:
            orders = visitor.ask([visitor.number("new", instrument, buy=True, price=100, quantity=10)
                                  for instrument in PROBED * 3])
            yield visitor, orders
            self._await_clearing(what, visitor.account, orders)

    def _await_clearing(self, what, account, orders, should_cancel=True):
        start = time.time()
        while True:
            left = [int(order["request"]) for order in self._table("orders", account)]
            if not (left and should_cancel) or time.time() > start + CLEARING_S:
                break
        self.record.clearings.append(
            Clearing(what, account, orders, should_cancel, left, self._frozen(account), time.time() - start))

    def _await_other_frozen(self, visitor, before):
        def has_changed():
            visitor.receive_reports(0.05)  # This also writes what is queued.
            return self._frozen(visitor.account) != before

        wait_for("the frozen funds to change", has_changed)
        return self._frozen(visitor.account)

    @staticmethod
    def _await_reports(visitor, kind, count):
        deadline = time.time() + 45
        while count > 0:
            count -= sum(getattr(report[2], "kind", None) == kind for report in visitor.receive_reports(0.05)[1])
            if time.time() > deadline:
                raise Stuck(f"account {visitor.account} has no report of the kind {kind}")

    def _visit(self, key, cancel_on_disconnect=False, kind=Visitor, port="port"):
        return kind(self.cluster.gateways[port][0], self.cluster.authority, key, cancel_on_disconnect)

    def _key(self, account, serial=1):
        return self.cluster.run("key", "trade", account, "--serial", serial).strip()

    def _frozen(self, account):
        return sum(int(balance["frozen"]) for balance in self._table("balances", account))

    def _table(self, verb, account):
        return list(csv.DictReader(self.cluster.run(verb, "--account", account).splitlines()))

    def _pids(self):
        return {node["name"]: node["pid"] for node in self.cluster.status()["nodes"]}
