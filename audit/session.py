"""One audit from start to end: half of the faults, a checkpoint and a trim, the other half, and a last checkpoint."""

import time

import topics
from cluster import Cluster, in_parallel, wait_for
from faults import Faults
from fix import FixTrader
from observers import Observers
from record import Checkpoint, Trim, Window
from trader import INSTRUMENTS, Trader

ACCOUNTS = range(1, 9)
WEBSOCKET_ACCOUNTS, FIX_ACCOUNTS = (3, 4), (5, 6)
# In election timeouts, which a new cluster fits to its machine.
STEP_DOWN_TIMEOUTS = 5


class Session:
    def __init__(self, folder, record, options):
        self.record, self.options = record, options
        self.cluster = Cluster(folder)
        self.observers = Observers(self.cluster, record, options.seed)
        self.traders = []
        self.faults = Faults(self.cluster, self.observers, self.traders, record, options.seed)
        self.streams = record.layout.streams()

    def run(self):
        try:
            self._set_up()
            schedule = self.faults.schedule(self.options.brokers)
            self._trade_through(schedule[:len(schedule) // 2], paused_since=0)
            paused = time.time()
            self._checkpoint()
            self._trim()
            self._trade_through(schedule[len(schedule) // 2:], paused)
            self.record.pauses.append(Window(time.time(), float("inf"), "traders"))
            self._deposit([(ACCOUNTS[0], 0)])  # A resend, which must add nothing.
            self._checkpoint()
            self._close_out()
        finally:
            self._stop_traders()
            self.observers.stop()
            self.cluster.destroy()

    def _set_up(self):
        options, record = self.options, self.record
        self.cluster.create("--port", options.port, "--replicas", options.replicas, "--gateways", 2,
                            "--instruments", INSTRUMENTS, "--accounts", len(ACCOUNTS),
                            "--oms-groups", options.groups, "--matching-groups", options.groups,
                            *(("--tls",) if options.tls else ()),
                            *(("--kafka", options.kafka) if options.kafka else ()))
        record.step_down_s = STEP_DOWN_TIMEOUTS * self.cluster.election_timeout_s
        record.poor = (ACCOUNTS[-1],)
        record.deposits = {(account, asset): (100 if account in record.poor else 10**14) * (1 if asset else 1000)
                           for account in ACCOUNTS for asset in range(INSTRUMENTS + 1)}
        self._deposit(record.deposits)
        self._consumer("register-consumer")
        self.traders += in_parallel(self._trader, ACCOUNTS)
        self.observers.start()
        for trader in self.traders:
            record.accounts[trader.account] = trader.record
            trader.start()

    def _trader(self, account):
        key, rate = self.cluster.run("key", "trade", account).strip(), self.options.rate / len(ACCOUNTS)
        if account in FIX_ACCOUNTS:
            return FixTrader(account, key, self.cluster, rate, self.options.seed)
        protocol = "websocket" if account in WEBSOCKET_ACCOUNTS else "binary"
        return Trader(account, key, protocol, self.cluster, rate, self.options.seed)

    def _deposit(self, holdings):
        in_parallel(lambda holding: self.cluster.run(
            "deposit", "--account", holding[0], "--asset", holding[1], "--amount", self.record.deposits[holding],
            "--id", f"audit-{holding[0]}-{holding[1]}"), holdings)

    def _consumer(self, verb):
        in_parallel(lambda stream: self.cluster.run(verb, "--stream", stream, "audit"), self.streams)

    def _trade_through(self, faults, paused_since):
        self.record.pauses.append(Window(paused_since, time.time(), "traders"))
        for trader in self.traders:
            trader.trading = True
        self.faults.await_health()
        for fault in faults:
            fault()
            self.faults.await_health()
        for trader in self.traders:
            trader.trading = False

    def _checkpoint(self):
        """Lets everything drain, then reads the balances, and all that is new from every node that holds it."""
        wait_for("every request to be answered", lambda: not any(trader.unanswered() for trader in self.traders))

        def drained(status):
            streams, layout = {stream["name"]: stream for stream in status["streams"]}, self.record.layout
            return (all(name in streams and streams[name]["published_id"] == streams[name]["last_id"]
                        == len(self.record.tails[name]) for name in self.streams)
                    and all(streams[name]["last_id"] == self.observers.posted(name) for name in layout.names("trades"))
                    and all({"name": group, "committed_id": streams[name]["last_id"]} in streams[name]["consumers"]
                            for name in layout.names("results") for group in layout.names("oms")))

        self.observers.await_status("the streams, their tails and the ledger to drain", drained)
        reads = self._read_everywhere(
            lambda stream: [(self.record.read_through(stream) + 1, len(self.record.tails[stream]))])
        numbers = {trader.account: len(trader.record.requests) for trader in self.traders}
        self.record.checkpoints.append(Checkpoint(numbers, self.cluster.run("balances").splitlines()[1:], reads))

    def _trim(self):
        """Lets the trim take everything so far, then holds it again."""
        self._consumer("retire-consumer")
        retired = time.time()
        self.observers.await_status("the trim to follow the consumers", lambda status: all(
            stream["trimmed_id"] == stream["last_id"]
            for stream in status["streams"] if stream["name"] in self.streams))
        seen = time.time()
        self._consumer("register-consumer")
        self.record.trims.append(Trim(retired, seen, []))

    def _read_everywhere(self, ranges):
        return in_parallel(lambda read: self.cluster.sync(*read), [
            (node, stream, *bounds) for stream in self.streams for bounds in ranges(stream)
            for node in self.observers.holders(stream)])

    def _close_out(self):
        record = self.record
        trimmed = {read.stream: read.last for read in record.checkpoints[0].reads}
        record.trims[0].reads.extend(self._read_everywhere(lambda stream: [(trimmed[stream], trimmed[stream] + 100)]))
        self._stop_traders()
        for trader in self.traders:  # Together they would keep each other from sending heartbeats.
            trader.close_out()
        for group, stream in enumerate(record.layout.names("trades"), 1):
            record.ledger[stream] = [",".join(map(str, row)) for row in self.cluster.query_ledger(
                "SELECT id, id - 1, matching_group, result_id, instrument, buyer, seller, price, quantity"
                f" FROM trades WHERE oms_group = {group} ORDER BY id")]
        record.elections = self.cluster.elections()
        if self.options.kafka:
            record.kafka = {stream: topics.read(self.options.kafka, self.cluster.id, stream)
                            for stream in self.streams}
        verify = self.cluster.attempt("verify")
        record.verify = verify.returncode, verify.stdout + verify.stderr

    def _stop_traders(self):
        for trader in self.traders:
            trader.stopping = True
        for trader in self.traders:
            if trader.is_alive():
                trader.join(15)
