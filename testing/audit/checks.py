"""Checks a record against each promise. A check returns its evidence, or raises Breach. No evidence is a breach too."""

import csv
from bisect import bisect_left
from collections import Counter
from fractions import Fraction
from functools import cached_property
from itertools import accumulate, zip_longest

from layout import matching_group
from inputs import matching_inputs
from matcher import Matcher
from record import Answer, Execution, Misnumbered
from trader import RESEND_WINDOW, UNAFFORDABLE
from venue import EVERY, LISTINGS, UNLISTED

RESUME_S = 5
TRIM_S = 15
NEVER = float("inf")


class Breach(Exception):
    pass


def require(condition, complaint, *evidence):
    if not condition:
        raise Breach(complaint + "".join(f"\n          {str(item)[:400]}" for item in evidence))


def require_same(what, seen, expected):
    if seen != expected:
        place, pair = next((place, pair) for place, pair in enumerate(zip_longest(seen, expected), 1)
                           if pair[0] != pair[1])
        require(False, f"{what}: item {place} differs", f"seen     {pair[0]}", f"expected {pair[1]}")


def numbered(reports, kind=object):
    return [report for report in reports if report.number and isinstance(report.body, kind)]


def in_fix(requests, report):
    """What a FixReport must say of a report, from its kind to its stamp. None if FIX has no ExecutionReport for it."""
    body, order = report.body, requests[report.body.request - 1]
    if order.action != "new":
        return None
    if isinstance(body, Answer):
        accepted = body.outcome == "accepted"
        return "accepted" if accepted else "refused", order.number, 0, 0, order.quantity * accepted, 0, report.stamp
    fill = (body.lots, fill_price(body)) if body.kind == "fill" else (0, 0)
    # A replace down to what has filled is a replace in FIX, and leaves the order filled.
    kind = "amended" if is_amended_to_its_fills(requests, body) else body.kind
    return kind, order.number, *fill, body.open, body.filled, report.stamp


def is_amended_to_its_fills(requests, execution):
    if execution.kind != "cancelled" or not execution.cause:
        return False
    cause = requests[execution.cause - 1]
    return cause.action == "amend" and cause.quantity <= execution.filled


def late_outcomes(request, stamp):
    """What else a request may get from an entry after its deadline. The matcher holds accepted ones to theirs."""
    if not 0 < request.deadline_ms < stamp.time_ms or request.action == "cancel_all":
        return set()
    return {"not_open" if request.action in ("cancel", "reduce") else "expired"}


def fill_price(execution):
    return execution.price + (-execution.beat if execution.buy else execution.beat)


def but_average(body):
    """The average price has a check of its own."""
    return body._replace(improvement=0) if isinstance(body, Execution) else body


class Checks:
    def __init__(self, record):
        self.record = record

    @cached_property
    def answers(self):
        return {(account, report.body.request): report for account, trading in self.record.accounts.items()
                for report in numbered(trading.reports, Answer)}

    @cached_property
    def accepted(self):
        """(sequence, request), which for each matching group is the order of matching."""
        return sorted((report.body.sequence, self.record.accounts[account].requests[number - 1])
                      for (account, number), report in self.answers.items() if report.body.outcome == "accepted")

    @cached_property
    def inputs(self):
        return matching_inputs(self.record, self.accepted)

    @cached_property
    def streams(self):
        """Each stream's rows: the matcher's, and for changes those that `tail` printed."""
        return {**{stream: [row for _, row in tail] for stream, tail in self.record.tails.items()}, **self.matcher.rows}

    @cached_property
    def changes(self):
        """By stream: id, prev_id, time_ms, after_trade_id, number, kind, account, asset, units, text."""
        return {stream: list(csv.reader(row for _, row in self.record.tails[stream]))
                for stream in self.record.layout.names("changes")}

    @cached_property
    def matcher(self):
        matcher = self._replay(self.inputs, self.record.deposits())
        for stream in self.record.layout.names("trades"):
            matcher.publish_trades(stream, [matching_group(row) for _, row in self.record.tails[stream]])
        return matcher

    @cached_property
    def routes(self):
        return [self._route(stream, group) for stream in self.record.ledger_progress
                for group in range(1, self.record.layout.groups + 1)]

    @cached_property
    def all_reads(self):
        record = self.record
        return record.reads + [read for holder in record.checkpoints + record.trims for read in holder.reads]

    def majority_first(self):
        """1  Accepted only after a majority has committed it"""
        windows = [window for window in self.record.cut_off + self.record.forgetful if window.group != "bus-1"]
        held = 0
        for window in windows:
            for account, number in self._created_in(window):
                if window.group not in self.record.layout.deciders(self.record.accounts[account].requests[number - 1]):
                    continue
                report = self.answers.get((account, number))
                held += 1
                require(not report or report.at > window.end
                        or window.group.startswith("matching") and report.body.outcome != "accepted",
                        f"{window.group} had no majority, yet a new request was answered", window, report)
        require(held, "no request was made while a majority was away")
        return f"{held:,} requests made in {len(windows)} spells without a majority; none accepted meanwhile"

    def results_reach_the_bus(self):
        """1  Every accepted order's results reach the bus"""
        for stream, expected in self.streams.items():
            copies = {"Kafka": self.record.kafka[stream]} if self.record.kafka else {}
            if self.record.kafka and stream in self.changes:  # Of these records, the audit decodes only the start.
                expected = [",".join(row[:5]) for row in self.changes[stream]]
            for read in (read for point in self.record.checkpoints for read in point.reads):
                if read.stream == stream and read.node.startswith("bus-"):
                    copies.setdefault(read.node, []).extend(read.rows)
            require(copies and expected, f"nothing of {stream} was read from the bus")
            for holder, rows in copies.items():
                require_same(f"{stream} on {holder}", rows, expected)
        results = sum(len(self.matcher.rows[stream]) for stream in self.record.layout.names("results"))
        return (f"{len(self.accepted):,} accepted requests give {results:,} results; "
                f"exactly these are on {', '.join(copies)}")

    def one_content_an_id(self):
        """2  IDs are consecutive, with one content each on every node and at every time"""
        require(not self.record.tail_exits, "tail did not follow the failovers", *self.record.tail_exits)
        for stream, expected in self.streams.items():
            require_same(f"tail of {stream}", [row for _, row in self.record.tails[stream]], expected)
        for stream, rows in self.changes.items():
            require_same(f"IDs of {stream}", [row[:2] for row in rows],
                         [[str(place + 1), str(place)] for place in range(len(rows))])
        for read in (read for point in self.record.checkpoints for read in point.reads):
            require(read.code == 0, "a caught-up node did not serve an untrimmed range", read)
        served = [read for read in self.all_reads if read.code == 0]
        for read in served:
            require_same(f"{read.stream} on {read.node} from {read.first}", read.rows,
                         self.streams[read.stream][read.first - 1:read.last])
        return (f"{len(self.record.tails)} tails, and {sum(len(read.rows) for read in served):,} rows "
                f"in {len(served)} reads of {len({read.node for read in served})} nodes")

    def output_resumes(self):
        """3  Output resumes within 5 s of an election"""
        record = self.record
        waits = []
        for elected, node, term in {self._starts_clock(election) for election in record.elections}:
            resumed = self._resumed(elected)
            if not any(pause.start < resumed and elected < pause.end for pause in record.pauses
                       if resumed < NEVER or pause.start < elected + RESUME_S):
                waits.append((resumed - elected, node, term))
        require(waits, "no election was timed")
        worst, node, term = max(waits)
        require(worst <= RESUME_S, f"a new trade reached the ledger {worst:.2f} s after {node} won term {term}")
        return (f"{len(waits)} recoveries ({len(record.elections)} elections), until a later order's trade is in the "
                f"ledger: median {sorted(waits)[len(waits) // 2][0]:.2f} s, worst {worst:.2f} s")

    def output_resumes_after_restart(self):
        """3  Output resumes within 5 s of the election after every process has stopped"""
        groups, evidence = {node.rsplit("-", 1)[0] for _, node, _ in self.record.elections}, []
        for restart in self.record.restarts:
            # From each group's first election, so that a leader which cannot serve and is replaced gains no time.
            elected = max(min((at for at, node, _ in self.record.elections
                               if at > restart.start and node.startswith(group + "-")), default=NEVER)
                          for group in groups)
            wait = self._resumed(elected) - elected
            require(wait <= RESUME_S, f"after {restart.group}, a new trade reached the ledger {wait:.2f} s after "
                                      "every group had elected a leader")
            evidence.append(f"{restart.group} {wait:.2f} s, the election taking {elected - restart.start:.1f} s")
        require(len(evidence) == 2, "not both kinds of restart were timed", *evidence)
        return "; ".join(evidence)

    def cut_off_cannot_publish(self):
        """4  A node without a majority cannot publish"""
        record = self.record
        for window in record.cut_off:
            for stream, causes in self.matcher.causes.items():
                seen = [(at, 1 + place) for place, (at, _) in enumerate(record.tails[stream])]
                if window.group == "bus-1":  # Tails follow the producers, which go on.
                    seen = record.ledger_progress.get(stream, [])
                for at, message_id in seen:
                    cause = causes[message_id - 1]
                    require(at > window.end or self._created(cause) < window.start
                            or window.group not in ("bus-1", *record.layout.deciders(cause)),
                            f"{stream} {message_id} came out while its group had no majority", window)
            roles = self._roles(window._replace(start=window.start + record.step_down_s), window.nodes)
            require(roles and "leader" not in roles, "a leader without followers did not step down", window, roles)
        terms = Counter((node.rsplit("-", 1)[0], term) for _, node, term in record.elections)
        require(record.cut_off and max(terms.values()) == 1, "a term was won twice", terms.most_common(1))
        return (f"{len(record.cut_off)} cut-off leaders stepped down, with no new output; "
                f"one winner in each of {len(terms)} terms")

    def whole_ranges(self):
        """5  A trimmed range is an explicit error, never partial data"""
        for read in self.all_reads:
            require(len(read.rows) == (0 if read.code else read.last - read.first + 1), "a partial read", read)
        trimmed = [read for trim in self.record.trims for read in trim.reads]
        require(trimmed, "no trimmed range was read")
        for read in trimmed:
            require(read.code == 3 and "trimmed" in read.error and "held" in read.error,
                    "a partly trimmed range was not refused as trimmed", read._replace(rows=len(read.rows)))
        return (f"{len(trimmed)} reads across the trim point refused with exit 3; "
                f"all {len(self.all_reads)} reads whole or empty")

    def trim_follows_consumers(self):
        """5  The trim waits for a named consumer, and follows it within 15 s"""
        trim = self.record.trims[0]
        limits = {read.stream: read.last for read in self.record.checkpoints[0].reads}
        for _, ended, status in self.record.statuses:
            for stream in (stream for stream in status["streams"] if stream["name"] in limits):
                held = ended < self.record.checkpoints[0].reads[0].started
                require(stream["trimmed_id"] <= (0 if held else limits[stream["name"]]),
                        "the trim passed the audit's consumer", stream)
        require(trim.seen - trim.retired <= TRIM_S, f"the trim took {trim.seen - trim.retired:.1f} s")
        return (f"held in {len(self.record.statuses)} statuses; "
                f"done {trim.seen - trim.retired:.1f} s after the consumer was retired")

    def recovering_is_silent(self):
        """6  A node that may have forgotten neither votes nor answers"""
        record, sightings, refusals = self.record, 0, 0
        for window in record.forgetful:
            roles = self._roles(window, window.nodes)
            require("recovering" in roles and set(roles) <= {"recovering", "down", "unreachable"},
                    "a node with an unproven disk took part", window, roles)
            sightings += roles["recovering"]
            won = [election for election in record.elections
                   if window.start < election[0] < window.end and election[1].startswith(window.group)]
            require(not won, "a majority that may lack commits elected a leader", window, won)
            for read in record.reads:
                if read.node in window.nodes and window.start < read.started and read.ended < window.end:
                    require(read.code, "a recovering node served a read", read)
                    refusals += 1
            for account, trading in record.accounts.items():
                require(window.group != f"oms-{record.layout.group_of(account)}"
                        or not any(window.start < logon[0] and logon[1] < window.end for logon in trading.logons),
                        "a group without an admitted majority took a logon", window)
        require(refusals, "no recovering node was asked anything")
        return (f"{len(record.forgetful)} doubtful majorities elected nobody; seen recovering {sightings} times; "
                f"{refusals} reads refused")

    def one_answer(self):
        """7  One answer a request, and the right one"""
        for account, trading in self.record.accounts.items():
            require(not trading.errors, f"account {account} was thrown out", *trading.errors)
            require_same(f"requests answered for account {account}",
                         sorted(report.body.request for report in numbered(trading.reports, Answer)),
                         [request.number for request in trading.requests])
            for request in trading.requests:
                answer, stamp = (report := self.answers[account, request.number]).body, report.stamp
                require(answer.outcome in self._outcomes(request) | late_outcomes(request, stamp),
                        "a wrong answer", request, answer)
                group = self.record.layout.group_of(request.instrument) if answer.outcome == "accepted" else 0
                groups = range(self.record.layout.groups + 1) if request.instrument == EVERY else [group]
                require(answer.group in groups, "an answer names the wrong matching group", request, answer)
            order = [(self.answers[account, request.number].body.group, request.number)
                     for _, request in self.accepted if request.account == account]
            require_same(f"order of matching for account {account}", sorted(order, key=lambda entry: entry[0]),
                         sorted(order))
            for _, _, last_request, answered in trading.logons:
                require(last_request >= answered, f"a logon of account {account} forgot request {answered}")
        places = {(self.answers[request[:2]].body.group, sequence) for sequence, request in self.accepted}
        require(len(places) == len(self.accepted), "a sequence was given twice")
        return f"{len(self.answers):,} requests, {len(self.answers) - len(self.accepted):,} of them refused"

    def same_answer_on_resend(self):
        """7  A resend gets the original answer, and a wrong number its own error"""
        counts = Counter()
        for account, trading in self.record.accounts.items():
            last = len(trading.requests)
            require_same(f"closing resends of account {account}", sorted(reply.body for reply in trading.last_resends),
                         [self.answers[account, number].body for number in range(last - RESEND_WINDOW + 1, last + 1)])
            for body in (report.body for report in trading.reports + trading.last_resends if not report.number):
                if isinstance(body, Misnumbered):
                    sent = {how for how in ("same", "altered", "ahead") if (body.request, how) in trading.repeats}
                    age = body.last_request - body.request
                    require({"too_old": sent - {"ahead"} and age >= RESEND_WINDOW,
                             "other_content": "altered" in sent and 0 <= age < RESEND_WINDOW,
                             "skips_ahead": "ahead" in sent}.get(body.outcome),
                            f"account {account} got an error that it did not earn", body)
                    counts[body.outcome] += 1
                else:
                    require((body.request, "same") in trading.repeats,
                            f"account {account} got a second answer to a request that it sent once", body)
                    require(body == self.answers[account, body.request].body,
                            f"account {account} got another answer to a resend", body)
                    counts["resent"] += 1
        require(len(counts) == 4, "not every kind of reply was seen", counts)
        return ", ".join(f"{count:,} {reply}" for reply, count in sorted(counts.items()))

    def reports_once(self):
        """7  Each report arrives once and in order, across reconnects"""
        totals = Counter()
        for account, trading in self.record.accounts.items():
            reports = numbered(trading.reports)
            totals[trading.protocol] += len(reports)
            require_same(f"report numbers of account {account}", [report[1:3] for report in reports],
                         [(account, number + 1) for number in range(len(reports))])
            executions = numbered(reports, Execution)
            for group in range(1, self.record.layout.groups + 1):
                require_same(f"executions of account {account} in matching-{group}",
                             [but_average(report.body) for report in executions
                              if self.record.layout.group_of(report.body.instrument) == group],
                             [but_average(body) for body, _ in self.matcher.executions[account, group]])
            for report in executions:
                cause = report.body.cause
                if cause and trading.requests[cause - 1].instrument == EVERY:  # Its answer waits for every group.
                    cause = 0
                require(self.answers[account, max(report.body.request, cause)].number < report.number,
                        "an execution came before its answer", report)
            require_same(f"reports of account {account}, read again",
                         [(*report[1:3], but_average(report.body)) for report in trading.replayed],
                         [(*report[1:3], but_average(report.body)) for report in reports])
        logons = sum(len(trading.logons) for trading in self.record.accounts.values())
        return (", ".join(f"{count:,} {protocol}" for protocol, count in totals.items())
                + f" reports over {logons} logons, and the same again in binary from report 1")

    def fix_reports_once(self):
        """7  A FIX session gets each report once and in order, across gateways"""
        sessions = [trading for trading in self.record.accounts.values() if trading.protocol == "fix"]
        for trading in sessions:
            expected = (in_fix(trading.requests, report) for report in trading.reports)
            require_same("ExecutionReports", [report[2:9] for report in trading.fix], list(filter(None, expected)))
            require(set(trading.fix_changes) == {1}, "a cancel or replace did not get exactly one reply")
            self._require_averages(trading)
        for account, trading in self.record.accounts.items():
            require_same("OrderIDs", [report.order_id for report in trading.fix],
                         [f"{account}-{report.request}" for report in trading.fix])
        ids = Counter(report.exec_id for trading in sessions for report in trading.fix)
        require(ids and max(ids.values()) == 1, "an ExecID was used twice", ids.most_common(1))
        return f"{len(ids):,} ExecutionReports in {len(sessions)} sessions"

    def logon_fences(self):
        """7  A new logon fences the older connection"""
        for account, trading in self.record.accounts.items():
            require(trading.ousted[1] == len(trading.requests),
                    f"an ousted client of account {account} still traded", trading.ousted)
        causes = Counter(trading.ousted[0] for trading in self.record.accounts.values())
        return f"{causes.total()} ousted clients' requests did nothing; they were told {dict(causes)}"

    def trades_posted_once(self):
        """7  Each fill is one trade, posted once in every ledger"""
        streams = self.record.layout.names("trades")
        copies = {place: rows for place, rows in self.record.ledgers.items() if place[1] in streams}
        for (ledger, stream), rows in copies.items():
            require_same(f"{stream} in {ledger}", rows, self.matcher.rows[stream])
        require(copies and not self.record.ledger_lapses, "a ledger went back", *self.record.ledger_lapses)
        return f"{len(self.matcher.fills):,} fills, trades and rows in each of {len(copies) // len(streams)} ledgers"

    def funds_exact(self):
        """7  Funds are frozen exactly while an order needs them"""
        for point in self.record.checkpoints:
            matcher = self._replay((entry for entry in self.inputs
                                    if entry.request.number <= point.numbers.get(entry.request.account, -1)),
                                   self.record.deposits(point.transfers))
            seen = (row.split(",")[:4] for row in point.balances)
            require_same("balances", sorted(",".join(row) for row in seen if row[2:] != ["0", "0"]),
                         sorted(row for row in matcher.balances() if not row.endswith(",0,0")))
        return (f"{len(self.record.deposits())} holdings at {len(self.record.checkpoints)} checkpoints, "
                f"with {sum(map(len, self.matcher.resting.values()))} orders open at the last")

    def nobody_overdraws(self):
        """7  No order is accepted without funds"""
        for account in self.record.poor:
            self._require_funded(account)
        refusals = sum(report.body.outcome == "insufficient_funds" for report in self.answers.values())
        return f"{refusals:,} orders refused, and the poor account's reports never add up to less than nothing"

    def verify_agrees(self):
        """-  kestrel verify agrees"""
        require(self.record.verify[0] == 0, "verify failed", *self.record.verify[1].splitlines())
        return "exit 0"

    def _replay(self, inputs, deposits):
        matcher = Matcher(deposits, self.record.layout)
        for entry in inputs:
            if entry.row:
                matcher.copy_result(entry.sequence, entry.request, entry.row)
            else:
                matcher.apply(entry.sequence, entry.request, entry.time_ms)
        return matcher

    @staticmethod
    def _require_averages(trading):
        spent = Counter()
        for report in (report for report in trading.fix if report.kind == "fill"):
            spent[report.request] += report.lots * report.price
            average = spent[report.request] * Fraction(LISTINGS[trading.requests[report.request - 1].instrument].tick)
            error = abs(Fraction(report.average) - average / report.filled)
            require(len(report.average.replace(".", "")) <= 15 and error <= max(1, average / report.filled) / 10**14,
                    "AvgPx is not the average to 15 digits", report)

    def _starts_clock(self, election):
        """Output needs a leader in every group, so each group's first election after a fault restarts the clock."""
        firsts = {}
        for later in sorted(later for later in self.record.elections if later >= election):
            if later[0] < self._resumed(election[0]):
                faults = sum(at < later[0] for at, _ in self.record.faults)
                election = max(election, firsts.setdefault((faults, later[1].rsplit("-", 1)[0]), later))
        return election

    def _resumed(self, since):
        """When the ledger had, by every route, a trade of an order that was made after `since`."""
        return max(posted[bisect_left(newest, since)] for newest, posted in self.routes)

    def _route(self, stream, group):
        """For each of a matching group's trades in a stream: when the newest order so far was made, and its posting."""
        times, highest = zip(*self.record.ledger_progress[stream], (NEVER, NEVER))
        places = [place for place, row in enumerate(self.matcher.rows[stream]) if matching_group(row) == group]
        return (list(accumulate((self._created(self.matcher.causes[stream][place]) for place in places), max)),
                [times[bisect_left(highest, place + 1)] for place in places] + [NEVER])

    def _require_funded(self, account):
        """An order's funds were frozen before it was accepted, so only earlier reports can have paid for it."""
        trading = self.record.accounts[account]
        funds = Counter({asset: units for (owner, asset), units in self.record.deposits().items() if owner == account})
        needs = Counter()  # By request.
        for body in (report.body for report in numbered(trading.reports)):
            request = trading.requests[body.request - 1]
            if request.action not in ("new", "replace") or getattr(body, "outcome", "accepted") != "accepted":
                continue
            terms = LISTINGS[request.instrument]
            price, lots = (request.price, request.quantity) if isinstance(body, Answer) else (body.price, body.open)
            asset, units = terms.funds(request.buy, price, lots)
            funds[asset] += needs[request.number] - units
            needs[request.number] = units
            if getattr(body, "kind", None) == "fill":
                funds[asset] -= terms.funds(request.buy, fill_price(body), body.lots)[1]
                bought, units = terms.proceeds(request.buy, fill_price(body), body.lots)
                funds[bought] += units
            require(funds[asset] >= 0, "an order was accepted or amended without funds", request, body)

    def _outcomes(self, request):
        if request.instrument == UNLISTED:
            return {"unknown_instrument"}
        if request.action not in ("new", "replace", "amend"):
            return {"accepted"}
        if not request.price or not request.quantity:
            return {"invalid_quantity" if request.price else "invalid_price"}
        either = {"accepted", "insufficient_funds"}
        if request.action == "amend":
            if request.tif in ("ioc", "fok"):
                return {"invalid_tif"}
            # One that would be refused is still accepted if its order has closed.
            if request.price * request.quantity >= 2**63:
                buys = self.record.accounts[request.account].requests[request.target - 1].buy
                # A buy gets invalid_price only if it has the funds, which no account here has.
                return either if buys else either | {"invalid_price"}
            dear = request.price * request.quantity >= 2**50
            return either if dear or request.account in self.record.poor else {"accepted"}
        cost = LISTINGS[request.instrument].funds(request.buy, request.price, request.quantity)[1]
        if request.quantity == UNAFFORDABLE or cost >= 2**63:
            return {"insufficient_funds"}
        return either if request.account in self.record.poor else {"accepted"}

    def _created(self, request):
        return self.record.accounts[request.account].created[request.number - 1] if request.number else 0

    def _created_in(self, window):
        return [(account, place + 1) for account, trading in self.record.accounts.items()
                for place in range(*(bisect_left(trading.created, at) for at in (window.start, window.end)))]

    def _roles(self, window, names):
        return Counter(node["role"] for started, ended, status in self.record.statuses
                       if window.start < started and ended < window.end
                       for node in status["nodes"] if node["name"] in names)


ALL = (Checks.majority_first, Checks.results_reach_the_bus, Checks.one_content_an_id, Checks.output_resumes,
       Checks.output_resumes_after_restart, Checks.cut_off_cannot_publish, Checks.whole_ranges,
       Checks.trim_follows_consumers, Checks.recovering_is_silent, Checks.one_answer, Checks.same_answer_on_resend,
       Checks.reports_once, Checks.fix_reports_once, Checks.logon_fences, Checks.trades_posted_once,
       Checks.funds_exact, Checks.nobody_overdraws, Checks.verify_agrees)
