"""What the audit sent and saw, without repair. Times are seconds on this machine's wall clock."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from layout import Layout


class Request(NamedTuple):
    account: int
    number: int
    action: str
    instrument: int
    buy: bool = False
    tif: str = "gtc"
    price: int = 0
    quantity: int = 0
    target: int = 0
    deadline_ms: int = 0
    client_order_id: str = ""


class Answer(NamedTuple):
    request: int
    outcome: str
    group: int = 0
    sequence: int = 0


class Execution(NamedTuple):
    kind: str
    request: int
    instrument: int
    buy: bool = False
    price: int = 0
    lots: int = 0
    open: int = 0
    filled: int = 0
    improvement: int = 0
    maker: bool = False
    beat: int = 0
    cause: int = 0
    fee: int = 0
    fee_asset: int = 0


class Misnumbered(NamedTuple):
    request: int
    outcome: str
    last_request: int


class Stamp(NamedTuple):
    time_ms: int = 0
    trade_id: str = ""


class Report(NamedTuple):
    at: float
    account: int
    number: int  # 0 for the reply to a resend or a wrong number.
    body: Answer | Execution | Misnumbered
    stamp: Stamp


class FixReport(NamedTuple):
    at: float
    exec_id: str
    kind: str
    request: int
    lots: int
    price: int
    open: int
    filled: int
    stamp: Stamp
    total: int  # OrderQty
    average: str  # AvgPx
    order_id: str


class Transfer(NamedTuple):
    """One `deposit` or `withdraw`, sent until it had an answer."""
    key: str
    account: int
    asset: int
    units: int
    applied: bool
    attempts: int = 1
    started: float = 0
    ended: float = 0


class Day(NamedTuple):
    """An account's statement of a day that ended while `away` was, just after a deposit."""
    away: str
    date: str
    zone: str
    deposit: Transfer
    printed: list  # (exit code, lines, error): meanwhile, once all was back, and at the end.
    next_day: list  # Its lines, at the end.


class Restore(NamedTuple):
    """What was seen around a restore that lost a trade, a withdrawal and a revocation. Rows are by stream."""
    backed_up: list  # Balances.
    before: dict  # Ledgers' rows, by (ledger, stream).
    lost: dict  # The rows that followed the backup.
    unasked: tuple  # Exit code and error of a restore without --accept-data-loss.
    restored: list  # Balances.
    outcomes: list  # Of an order in each group, before `resume`.
    revoked: list  # What the revoked keys were told.
    fresh: dict  # The first rows of the new generation.
    topics: dict  # Kafka's rows, at the end.
    after: dict  # As `before`, at the end.
    closing: list  # Balances.
    statements: list
    verify: tuple


class Admission(NamedTuple):
    """What was seen after order management lost every member but one, which had missed a revocation."""
    unasked: tuple  # Exit code and output of `force-admission` without --accept-data-loss.
    revoked: list  # What the revoked keys were told.
    balances: list
    verify: tuple  # After more trades.


class Market(NamedTuple):
    """What was sent to the instrument with a band and auctions, and what came of it."""
    steps: list  # Accepted orders and operators' commands, in their order.
    reports: dict  # By account, as WebSocket gave them.
    watched: dict  # The same, as its watcher got them.
    copied: dict  # And as its FIX drop copy did.
    busted: list  # Trade IDs.
    before: list  # Balances.
    after: list
    statements: list
    verify: tuple


class Clearing(NamedTuple):
    """Resting orders, something that should or should not cancel them, and what was left."""
    what: str
    account: int
    orders: list
    should_cancel: bool
    left: list
    frozen: int
    seconds: float


class Hold(NamedTuple):
    """The funds frozen for an order whose versions, as (price, total), could all still fill."""
    instrument: int
    versions: list
    frozen: int


class Greed(NamedTuple):
    """One key's flood. `calm` is a time of ordinary trading just before it."""
    what: str
    calm: tuple
    spell: tuple
    outcomes: dict
    capacity: int
    pids: tuple  # The nodes' processes, before and after.


class Read(NamedTuple):
    """One run of `kestrel sync`."""
    started: float
    ended: float
    node: str
    stream: str
    first: int
    last: int
    code: int
    rows: list
    error: str


class Window(NamedTuple):
    """A time in which the audit kept something from working."""
    start: float
    end: float
    group: str
    nodes: tuple = ()


class Checkpoint(NamedTuple):
    """The state while nothing traded. `numbers` has each account's last request."""
    numbers: dict
    balances: list
    reads: list
    transfers: int  # How many had been made.


class Trim(NamedTuple):
    """The trim that followed the retirement of the audit's consumer."""
    retired: float
    seen: float
    reads: list


@dataclass
class Trading:
    """One account's side of the record."""
    protocol: str
    requests: list = field(default_factory=list)
    created: list = field(default_factory=list)  # When each request came to exist; it was sent no earlier.
    reports: list = field(default_factory=list)
    fix: list = field(default_factory=list)  # The ExecutionReports that FIX's session layer passed on.
    fix_changes: list = field(default_factory=list)  # For each cancel and replace, how many replies named it.
    repeats: set = field(default_factory=set)  # (number, "same" | "altered" | "ahead")
    logons: list = field(default_factory=list)  # (dialled, logged on, last request, highest answered before)
    errors: list = field(default_factory=list)
    last_resends: list = field(default_factory=list)  # Replies to the closing resend of the whole window.
    replayed: list = field(default_factory=list)  # All reports again, as a second client got them.
    ousted: tuple = ()  # (cause given to the first client, the account's last request afterwards)


@dataclass
class Record:
    layout: Layout
    step_down_s: float = 0  # How long a leader without a majority may go on.
    accounts: dict = field(default_factory=dict)
    transfers: list = field(default_factory=list)
    rivals: list = field(default_factory=list)  # Transfers that were refused because another had their key.
    poor: tuple = ()  # Accounts that may run out of funds.
    tails: dict = field(default_factory=dict)  # By stream: (time, row).
    tail_exits: list = field(default_factory=list)
    kafka: dict = field(default_factory=dict)  # By stream: its topic's committed rows.
    statuses: list = field(default_factory=list)  # (started, ended, JSON)
    reads: list = field(default_factory=list)
    checkpoints: list = field(default_factory=list)
    trims: list = field(default_factory=list)
    ledger_progress: dict = field(default_factory=dict)  # By trades stream: (time, highest ID in any ledger).
    ledger_lapses: list = field(default_factory=list)  # (ledger, stream, ID, a lower ID later on the same disk)
    ledgers: dict = field(default_factory=dict)  # By (ledger, stream): its rows at the end.
    lost_disks: list = field(default_factory=list)  # (node, "empty" | "old", whether the first trim was done)
    statements: list = field(default_factory=list)  # The lines that `statement` printed.
    days: list = field(default_factory=list)
    prints: list = field(default_factory=list)  # Market data's trades: (instrument, taker's side, price, lots, stamp)
    clearings: list = field(default_factory=list)
    held_sweeps: list = field(default_factory=list)  # (what cancelled first, answers while a group was away)
    holds: list = field(default_factory=list)
    revoked: list = field(default_factory=list)  # (when, way in, what a revoked key was told)
    greed: list = field(default_factory=list)
    cuts: list = field(default_factory=list)  # Nobody could call `nodes`, from the start until new trades were posted.
    elections: list = field(default_factory=list)  # (time, node, term)
    faults: list = field(default_factory=list)  # (time, description)
    pauses: list = field(default_factory=list)  # No trader, ledger or Kafka, so no output to time.
    cut_off: list = field(default_factory=list)  # A leader ran, and its followers were frozen.
    forgetful: list = field(default_factory=list)  # `nodes` could not prove their disks, and lacked a majority.
    restarts: list = field(default_factory=list)  # No process ran at the start, and all had been started at the end.
    restore: Restore | None = None
    admission: Admission | None = None
    market: Market | None = None
    listing: list = field(default_factory=list)  # (a step of `lister`, what came of it, what the manual says)
    verify: tuple = ()  # Exit code and output.

    def deposits(self, transfers=None):
        """What the first so many transfers add up to, by (account, asset). A key counts once."""
        sums = Counter()
        for transfer in {transfer.key: transfer for transfer in self.transfers[:transfers]}.values():
            sums[transfer.account, transfer.asset] += transfer.units * transfer.applied
        return sums

    def read_through(self, stream):
        """The last ID that a checkpoint has read. The audit lets nothing later be trimmed."""
        reads = (read for point in self.checkpoints for read in point.reads)
        return max((read.last for read in reads if read.stream == stream), default=0)
