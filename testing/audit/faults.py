"""The faults, and their seeded schedule. Each starts on a healthy cluster, and restarts what it killed."""

import os
import random
import signal
import time
from contextlib import contextmanager, suppress
from functools import partial

from cluster import PATIENCE_S, Stuck, in_parallel, wait_for
from layout import matching_group, output
from record import Request, Window
from venue import SWEPT

# Several times what a node matches or settles in one turn.
SWEPT_ORDERS = 20_000
LONGEST_CUT_S = 15
# Long enough for Kafka to drop a broker, also with its default settings.
BROKER_FREEZE_S = 11


class Faults:
    def __init__(self, cluster, observers, traders, probes, days, record, seed):
        self.cluster, self.observers, self.traders, self.record = cluster, observers, traders, record
        self.probes, self.days = probes, days
        self.random = random.Random(f"{seed}/faults")
        self.leaders = {}

    def schedule(self, brokers, cuts):
        """The faults for before the first trim, and those for after it."""
        groups = self.cluster.groups()
        others = [group for group in groups if group != "matching-1"]
        dealt = self.random.sample(groups, len(groups))
        faults = [
            partial(self.kill_leaders, ["matching-1"]),
            partial(self.kill_leaders, self.random.sample(groups, 2)),
            partial(self.freeze_leaders, groups),
            *(partial(self.cut_off_leader, group) for group in groups),
            partial(self.stop_leaders, groups),
            *(partial(self.hide_leader, group, peers) for group in groups for peers in (False, True) if cuts),
            *(partial(self.silence_leader, group) for group in groups if cuts),
            self.disconnect,
            self.cancel_all_twice,
            self.amend_without_results,
            self.flood,
            partial(self.old_disk, dealt[1]),
            partial(self.rollback, "matching-1"),
            partial(self.rollback, self.random.choice(others)),
            *(partial(self.lose_followers, group) for group in self.record.layout.names("oms")),
            partial(self.sweep, "matching"),
            partial(self.sweep, "oms"),
            self.lose_gateways,
            self.kill_ledgers,
            partial(self.end_day_without, "ledger"),
            self.kill_everything,
            partial(self.power_cut, dealt[0]),
        ]
        if "bus-1" in groups:
            faults += [self.kill_bus, partial(self.end_day_without, "bus-1")]
        if brokers:
            faults += [partial(self.freeze_kafka, brokers), *(partial(self.freeze_broker, pid) for pid in brokers)]
        self.random.shuffle(faults)
        half = len(faults) * 3 // 5
        after_trim = [*faults[half:], *(partial(self.empty_disk, group) for group in groups), self.lose_ledgers]
        self.random.shuffle(after_trim)
        return [self.revoke, *faults[:half]], after_trim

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

    def stop_leaders(self, groups):
        for group in groups:
            self._announce(f"stop the leader of {group} gracefully")
            self.cluster.run("stop", self.leaders[group])
            self._await_trades()
            self.cluster.start([self.leaders[group]])
            self.await_health()

    def hide_leader(self, group, from_peers):
        """The connections that it makes itself go on working."""
        what = f"{group} from {'everyone' if from_peers else 'all but its followers'}"
        self._announce(f"drop the connections to the leader of {what}")
        with self.cluster.unreachable(self.leaders[group], () if from_peers else self._followers(group)):
            self._time_cut(what, group)

    def silence_leader(self, group):
        """Nothing closes, so only timeouts can tell."""
        self._announce(f"freeze the leader of {group}, and drop all of its packets")
        with self.cluster.silent(self.leaders[group]):
            self._time_cut(f"{group} silent", group)

    def cut_off_leader(self, group):
        self._announce(f"freeze every follower of {group}")
        followers = self._followers(group)
        self.cluster.freeze(followers)
        start = time.time()
        time.sleep(self.record.step_down_s)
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

    def lose_followers(self, group):
        """Gateways read their reports from followers, so each of these makes some of them move."""
        self._announce(f"in {group}: freeze each follower, then restart one on an old copy, while all traders log on")
        followers = self._followers(group)
        copy = self.cluster.copy_disk(followers[0])
        for name in followers:
            self.cluster.freeze([name])
            self._hang_up()
            time.sleep(self.random.uniform(0.05, 0.7))
            self.cluster.thaw([name])
            self._hang_up()
            self._await_trades()
        self._hang_up()
        self._restart_on(followers[0], copy)
        self._hang_up()

    def sweep(self, kind):
        maker, taker = self.traders[:2]
        group = f"{kind}-{self.record.layout.group_of(SWEPT if kind == 'matching' else maker.account)}"
        self._announce(f"sweep {SWEPT_ORDERS:,} orders, and kill -9 the leader of {group} as it does so")
        maker.awaits_sweep = True
        goal = len(maker.record.requests) + SWEPT_ORDERS
        maker.orders.extend([Request(maker.account, 0, "new", SWEPT, price=1 + self.random.getrandbits(34), quantity=1)
                             for _ in range(SWEPT_ORDERS)])
        wait_for("the orders to rest", lambda: len(maker.answered) >= goal)
        taker.orders.append(Request(taker.account, 0, "new", SWEPT, True, "fok", 2**34, SWEPT_ORDERS * 3 // 4))
        time.sleep(self.random.uniform(0.01, 0.04))
        self.cluster.kill([self.leaders[group]])
        maker.orders.append(Request(maker.account, 0, "cancel_all", SWEPT))
        self._await_trades()
        maker.awaits_sweep = False
        self.cluster.start([self.leaders[group]])

    def lose_gateways(self):
        first, second = self.random.sample(self.cluster.members("gateway"), 2)
        self._announce(f"freeze {first} for 2 s, then kill -9 {second}")
        self.cluster.freeze([first])
        time.sleep(2)
        self.cluster.thaw([first])
        self.cluster.kill([second])
        self.cluster.start([second])

    def lose_ledgers(self):
        """Each rebuilds what the bus has trimmed, and the last can only have it from rebuilt ones."""
        names = self.cluster.members("ledger")
        self.random.shuffle(names)
        for name, old in [(names[0], True), *((name, False) for name in names)]:
            self._announce(f"kill {name}, and start it on {'an old copy of its' if old else 'an empty'} folder")
            copy = self.cluster.copy_disk(name) if old else None
            self._await_trades()
            self._restart_on(name, copy)
            for stream in self.record.layout.names("trades") + self.record.layout.names("changes"):
                wait_for(f"{name} to rebuild {stream}",
                         partial(self.observers.ledgers_hold, stream, len(self.record.tails[stream])))

    def disconnect(self):
        self._announce("leave orders behind in each way that should cancel them, also while nodes are killed")
        self.probes.disconnect(lambda: self._crash(self.leaders[self.probes.oms_group()]), self._crash)

    def cancel_all_twice(self):
        group = self.record.layout.names("matching")[-1]
        self._announce(f"freeze the followers of {group}, and send cancel_all behind an earlier cancel")
        self.probes.cancel_all_twice(partial(self._without_a_majority, group))

    def amend_without_results(self):
        self._announce("freeze the followers of a matching group, and amend an order twice")
        self.probes.amend_without_results(self._without_a_majority)

    @contextmanager
    def _without_a_majority(self, group):
        followers = self._followers(group)
        self.cluster.freeze(followers)
        yield
        self.cluster.thaw(followers)
        self.await_health()

    def revoke(self):
        self._announce("revoke a trader's keys, and kill -9 the leader of its group at once")
        self.probes.revoke(lambda: self._crash(self.leaders[self.probes.oms_group()]))

    def flood(self):
        self._announce("let one key flood the venue with orders, queries and cancels of nothing")
        self.probes.flood()

    def kill_ledgers(self):
        self._announce("kill -9 every ledger")
        start = time.time()
        self.cluster.kill(self.cluster.members("ledger"))
        self.cluster.start(self.cluster.members("ledger"))
        self._await_trades()
        self.record.pauses.append(Window(start, time.time(), "ledger"))

    def end_day_without(self, group):
        self._announce(f"kill -9 all of {group}, deposit, let a day end, and ask for its statement")
        start = time.time()
        self.cluster.kill(self.cluster.members(group))
        self.days.end(group)
        self.cluster.start(self.cluster.members(group))
        self.await_health()
        self.record.pauses.append(Window(start, time.time(), group))
        self.days.print_again(self.record.days[-1])

    def kill_bus(self):
        self._announce("kill -9 the whole bus for over 2 s, and cancel orders meanwhile")
        self.cluster.kill(self.cluster.members("bus-1"))
        self.probes.cancel_without_the_bus()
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

    def freeze_broker(self, pid):
        """It wakes believing that it still leads its topics."""
        self._announce(f"freeze one Kafka broker for {BROKER_FREEZE_S} s, and wake it as the leader of matching-1 dies")
        start = time.time()
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(BROKER_FREEZE_S)
            self.cluster.kill([self.leaders["matching-1"]])
        finally:
            os.kill(pid, signal.SIGCONT)
        self._await_trades()
        self.record.pauses.append(Window(start, time.time(), "kafka"))
        self.cluster.start([self.leaders["matching-1"]])

    def kill_everything(self):
        self._announce("kill -9 every process, and start them all")
        self.cluster.kill(list(self.cluster.nodes))
        start = time.time()
        self.cluster.start(list(self.cluster.nodes))
        self.record.restarts.append(Window(start, time.time(), "a crash of all"))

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
        self.record.restarts.append(Window(start, time.time(), "a power cut"))

    def _time_cut(self, what, group):
        start = time.time()
        with suppress(Stuck):  # The cut's length then shows it.
            self._await_trades(LONGEST_CUT_S)
        self.record.cuts.append(Window(start, time.time(), what, (self.leaders[group],)))

    def _watch_forgetful(self, start, group, names):
        """Gives nodes that must wait the chance to lead or answer."""
        self.observers.await_status(f"{names} to start", lambda status: all(
            node["role"] not in ("down", "unreachable") for node in status["nodes"] if node["name"] in names))
        stream = output(group)
        first = self.record.read_through(stream) + 1
        self.record.reads += in_parallel(lambda name: self.cluster.sync(name, stream, first, first), names)
        time.sleep(0.5)
        self.record.forgetful.append(Window(start, time.time(), group, tuple(names)))

    def _crash(self, name):
        self.cluster.crash(name)
        self.await_health()

    def _restart_on(self, name, copy):
        self.record.lost_disks.append((name, "old" if copy else "empty", bool(self.record.trims)))
        self.cluster.kill([name])
        self.cluster.replace_disk(name, copy)
        self.cluster.start([name])

    def _hang_up(self):
        for trader in self.traders:
            trader.hang_up = 0

    def _followers(self, group):
        followers = [name for name in self.cluster.members(group) if name != self.leaders[group]]
        self.random.shuffle(followers)
        return followers

    def _await_trades(self, seconds=PATIENCE_S):
        """Waits until trades that did not exist yet are in the ledger, so every group has committed something new."""
        time.sleep(0.2)
        tails, layout = self.record.tails, self.record.layout
        goals = {stream: len(tails[stream]) + 50 for stream in layout.names("trades")}
        wait_for("new trades to reach the ledger", lambda: all(
            len({matching_group(row) for _, row in tails[stream][goal - 1:self.observers.posted(stream)]})
            == layout.groups for stream, goal in goals.items()), seconds)

    def _announce(self, description):
        self.record.faults.append((time.time(), description))
        print(f"{time.time() - self.record.faults[0][0]:6.1f} s  {description}", flush=True)
