"""The faults, and their seeded schedule. Each starts on a healthy cluster, and restarts what it killed."""

import os
import random
import signal
import time
from functools import partial

from cluster import Stuck, in_parallel, wait_for
from record import RESULTS, TRADES, Window


class Faults:
    def __init__(self, cluster, observers, record, seed):
        self.cluster, self.observers, self.record = cluster, observers, record
        self.random = random.Random(f"{seed}/faults")
        self.leaders = {}

    def schedule(self, brokers):
        groups = self.cluster.groups()
        others = [group for group in groups if group != "matching-1"]
        dealt = self.random.sample(groups, len(groups)) * 2
        faults = [
            partial(self.kill_leaders, ["matching-1"]),
            partial(self.kill_leaders, self.random.sample(groups, 2)),
            partial(self.freeze_leaders, groups),
            *(partial(self.cut_off_leader, group) for group in groups),
            partial(self.empty_disk, dealt[0]),
            partial(self.old_disk, dealt[1]),
            partial(self.rollback, "matching-1"),
            partial(self.rollback, self.random.choice(others)),
            self.lose_gateways,
            self.kill_ledger,
            partial(self.power_cut, dealt[2]),
        ]
        if "bus-1" in groups:
            faults.append(self.kill_bus)
        if brokers:
            faults.append(partial(self.freeze_kafka, brokers))
        self.random.shuffle(faults)
        return faults

    def await_health(self):
        def leaders(status):
            return {node["group"]: node["name"] for node in status["nodes"] if node["role"] == "leader"}

        self.leaders = leaders(self.observers.await_status("every node to be back", lambda status: (
            all(node["role"] in ("leader", "follower", "serving") for node in status["nodes"])
            and len(leaders(status)) == len(self.cluster.groups()))))
        self._await_trades()

    def kill_leaders(self, groups):
        names = [self.leaders[group] for group in groups]
        self._announce(f"kill -9 the leader of {' and '.join(groups)}")
        self.cluster.kill(names)
        self._await_trades()
        self.cluster.start(names)

    def freeze_leaders(self, groups):
        for group in groups:
            self._announce(f"freeze the leader of {group}, and wake it once its successor publishes")
            self.cluster.freeze([self.leaders[group]])
            self._await_trades()
            self.cluster.thaw([self.leaders[group]])

    def cut_off_leader(self, group):
        self._announce(f"freeze every follower of {group}")
        followers = self._followers(group)
        self.cluster.freeze(followers)
        start = time.time()
        time.sleep(0.5)
        self.observers.await_status("a status", lambda status: True)
        self.record.cut_off.append(Window(start, time.time(), group, (self.leaders[group],)))
        self.cluster.thaw(followers)

    def empty_disk(self, group):
        self._announce(f"kill the leader of {group}, and start it on an empty folder")
        self._restart_on(self.leaders[group], None)

    def old_disk(self, group):
        self._announce(f"kill the leader of {group}, and start it on an old copy of its folder")
        copy = self.cluster.copy_disk(self.leaders[group])
        self._await_trades()
        self._restart_on(self.leaders[group], copy)

    def rollback(self, group):
        """A minority sleeps through some commits. With one rolled-back node it is then a majority that lacks them."""
        self._announce(f"in {group}: pause C, commit on A and B, kill both, roll B back, start B and wake C")
        followers = self._followers(group)
        sleepers, forgetful = followers[:len(followers) // 2], followers[-1]
        absent = [self.leaders[group], *followers[len(sleepers):-1]]
        copy = self.cluster.copy_disk(forgetful)
        self.cluster.freeze(sleepers)
        self._await_trades()
        self.cluster.kill([forgetful, *absent])
        start = time.time()
        self.cluster.replace_disk(forgetful, copy)
        self.cluster.start([forgetful])
        self.cluster.thaw(sleepers)
        self._watch_forgetful(start, group, [forgetful])
        self.cluster.start(absent)

    def lose_gateways(self):
        first, second = self.random.sample(self.cluster.members("gateway"), 2)
        self._announce(f"freeze {first} for 2 s, then kill -9 {second}")
        self.cluster.freeze([first])
        time.sleep(2)
        self.cluster.thaw([first])
        self.cluster.kill([second])
        self.cluster.start([second])

    def kill_ledger(self):
        self._announce("kill -9 the ledger")
        start = time.time()
        self.cluster.kill(self.cluster.members("ledger"))
        self.cluster.start(self.cluster.members("ledger"))
        self._await_trades()
        self.record.pauses.append(Window(start, time.time(), "ledger"))

    def kill_bus(self):
        self._announce("kill -9 the whole bus for 2 s")
        self.cluster.kill(self.cluster.members("bus-1"))
        time.sleep(2)
        self.cluster.start(self.cluster.members("bus-1"))

    def freeze_kafka(self, brokers):
        self._announce("freeze every Kafka broker for 3 s, and kill -9 the leader of matching-1 meanwhile")
        start = time.time()
        try:
            for pid in brokers:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            self.cluster.kill([self.leaders["matching-1"]])
            time.sleep(2)
        finally:
            for pid in brokers:
                os.kill(pid, signal.SIGCONT)
        self._await_trades()
        self.record.pauses.append(Window(start, time.time(), "kafka"))
        self.cluster.start([self.leaders["matching-1"]])

    def power_cut(self, group):
        self._announce(f"kill -9 every process and remove the witnesses; one disk of {group} is old, one node is late")
        old, late = self.random.sample(self.cluster.members(group), 2)
        copy = self.cluster.copy_disk(old)
        self._await_trades()
        self.cluster.kill(list(self.cluster.nodes))
        start = time.time()
        if not self.cluster.remove_witnesses():
            raise Stuck("found no witness to remove")
        self.cluster.replace_disk(old, copy)
        self.cluster.start([name for name in self.cluster.nodes if name != late])
        self._watch_forgetful(start, group, [name for name in self.cluster.members(group) if name != late])
        self.cluster.start([late])

    def _watch_forgetful(self, start, group, names):
        """Gives nodes that must wait the chance to lead or answer."""
        self.observers.await_status(f"{names} to start", lambda status: all(
            node["role"] not in ("down", "unreachable") for node in status["nodes"] if node["name"] in names))
        stream = TRADES if group == "oms-1" else RESULTS
        first = self.record.read_through(stream) + 1
        self.record.reads += in_parallel(lambda name: self.cluster.sync(name, stream, first, first), names)
        time.sleep(0.5)
        self.record.forgetful.append(Window(start, time.time(), group, tuple(names)))

    def _restart_on(self, name, copy):
        self.cluster.kill([name])
        self.cluster.replace_disk(name, copy)
        self.cluster.start([name])

    def _followers(self, group):
        followers = [name for name in self.cluster.members(group) if name != self.leaders[group]]
        self.random.shuffle(followers)
        return followers

    def _await_trades(self):
        """Waits until trades that did not exist yet are in the ledger, so every group has committed something new."""
        time.sleep(0.2)
        goal = len(self.record.tails[TRADES]) + 50
        wait_for("new trades to reach the ledger", lambda: self.observers.posted() >= goal)

    def _announce(self, description):
        self.record.faults.append((time.time(), description))
        print(f"{time.time() - self.record.faults[0][0]:6.1f} s  {description}", flush=True)
