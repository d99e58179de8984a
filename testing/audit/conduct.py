"""Checks that orders do what the trader said, and that one key or link harms nobody else. Each takes a `Checks`."""

from bisect import bisect_right, insort
from collections import Counter, defaultdict
from statistics import median

from checks import RESUME_S, numbered, require, require_same
from probes import REVOKED
from record import Answer, Execution
from venue import EVERY, LISTINGS, PROBED

LARGEST_SHARE = 0.625
BYSTANDER_WAIT_S = 1
FREE_REQUESTS_A_SECOND = 100


def amend_keeps_its_total(checks):
    """-  An amended order never fills past its total"""
    amends, races = Counter(), Counter()
    for account, trading in checks.record.accounts.items():
        totals, filled, last_fill, ends = {}, Counter(), {}, Counter()
        for report in numbered(trading.reports, Execution):
            body = report.body
            order, cause = trading.requests[body.request - 1], trading.requests[(body.cause or body.request) - 1]
            total = totals.get(body.request, order.quantity)
            if body.kind == "fill":
                filled[body.request] += body.lots
                last_fill[body.request] = report.stamp.time_ms / 1000
            elif body.kind == "reduced":
                total -= body.lots
            elif body.kind == "amended":
                total = cause.quantity
            totals[body.request] = total
            if body.kind not in ("cancelled", "missed"):
                require(filled[body.request] <= total and body.open == total - filled[body.request],
                        f"an order's fills and open lots do not make its total of {total}", report)
            if cause.action == "amend" and not ends[cause.number]:
                ends[cause.number] = 1
                amends[trading.protocol] += 1
                # By the log's time, the order filled after the amend was made.
                races[trading.protocol] += last_fill.get(cause.target, 0) > trading.created[cause.number - 1]
        require_same(f"amends of account {account} that ended", sorted(ends), sorted(
            request.number for _, request in checks.accepted
            if request.account == account and request.action == "amend"))
        for report in trading.fix:
            if report.kind in ("fill", "amended"):
                require(report.filled + report.open == report.total, "CumQty and LeavesQty are not OrderQty", report)
    require(len(+races) == 3, "not every protocol had an amend cross a fill", races)
    return ", ".join(f"{count:,} {protocol} ({races[protocol]} crossed a fill)" for protocol, count in amends.items())


def amend_freezes_what_it_lacks(checks):
    """7  An amended order's lots are held at the highest price that could fill them"""
    require(checks.record.holds, "no order was amended while matching was away")
    for hold in checks.record.holds:
        ticks = sum(max(price for price, total in hold.versions if lot < total)
                    for lot in range(max(total for _, total in hold.versions)))
        require(hold.frozen == ticks * LISTINGS[hold.instrument].quote_units, f"not {ticks} ticks x lots", hold)
    return f"{len(checks.record.holds)} balances, during and after an outage of matching"


def cancel_all_takes_everything(checks):
    """-  cancel_all without an instrument leaves no earlier order"""
    sweeps, instruments = 0, defaultdict(set)
    for account, trading in checks.record.accounts.items():
        numbers = [request.number for _, request in checks.accepted
                   if request.account == account and request.instrument == EVERY]
        sweeps, last, resting = sweeps + len(numbers), max(numbers, default=0), set()
        for body in (report.body for report in numbered(trading.reports)):
            if isinstance(body, Answer):
                if body.outcome == "accepted" and trading.requests[body.request - 1].action in ("new", "replace"):
                    resting.add(body.request)
                continue
            if not body.open:
                resting.discard(body.request)
            if body.cause and trading.requests[body.cause - 1].instrument == EVERY:
                require(body.request < body.cause, "a later order was cancelled", body)
                instruments[account, body.cause].add(body.instrument)
        require(min(resting, default=last + 1) > last, f"account {account} kept an order from before request {last}")
    several = sum(len(taken) > 1 for taken in instruments.values())
    require(several, "none took orders of two instruments")
    return f"{sweeps:,} accepted, of which {several:,} took orders of several instruments"


def cancel_all_is_final(checks):
    """-  Once cancel_all is accepted no earlier order can fill, in any matching group"""
    record, fills = checks.record, 0
    require(len(record.held_sweeps) == 2 and not any(answers for _, answers in record.held_sweeps),
            "cancel_all was answered while a group with one of its orders had no majority", *record.held_sweeps)
    sweeps = defaultdict(list)
    for _, request in checks.accepted:
        if request.instrument == EVERY:
            insort(sweeps[request.account], request.number)
    for _, side, *_, buyer, seller in checks.matcher.fills.values():
        taker, maker = (buyer, seller) if side == "buy" else (seller, buyer)
        later = sweeps[maker.account][bisect_right(sweeps[maker.account], maker.number):]
        if later:
            fills += 1
            answer = min((checks.answers[maker.account, number] for number in later[:8]), key=lambda report: report.at)
            require(record.accounts[taker.account].created[taker.number - 1] < answer.at,
                    f"order {maker.number} was filled by one that was made after cancel_all was accepted", answer)
    return f"held back twice by a group that was away; {fills:,} fills all came before their order's cancel_all"


def disconnects_cancel(checks):
    """-  Cancel-on-disconnect and mass cancels leave no order and nothing frozen"""
    record = checks.record
    rows = (row.split(",") for stream in record.layout.names("results") for _, row in record.tails[stream])
    results = Counter((row[3], int(row[5]), int(row[6])) for row in rows if int(row[4]) in PROBED)
    for clearing in record.clearings:
        require(clearing.left == ([] if clearing.should_cancel else clearing.orders)
                and bool(clearing.frozen) == bool(clearing.left), "the wrong orders or funds were left", clearing)
        require(all(results["cancelled", clearing.account, order] == 1 for order in clearing.orders),
                "an order was not cancelled exactly once", clearing)
    require(record.clearings, "nothing was tried")
    slowest = max(clearing.seconds for clearing in record.clearings)
    return f"{len(record.clearings)} cases, the slowest seen after {slowest:.1f} s"


def revocation_holds(checks):
    """-  A revoked key's session ends, and it never logs on again"""
    record = checks.record
    told = Counter(told for _, _, told in record.revoked)
    require(set(told) == {"revoked_key"}, "a revoked key was not told so",
            *(attempt for attempt in record.revoked if attempt[2] != "revoked_key"))
    published = [row[9] for row in checks.changes[f"changes-{record.layout.group_of(REVOKED)}"] if row[5] == "revoked"]
    require(len(published) == len(set(published)) == 2, "a revocation is not in the stream once", published)
    return f"2 serials, refused {told.total()} times over every gateway and protocol, also after all faults"


def greedy_key_gets_its_share(checks):
    """9  A greedy key gets only its share, and bystanders trade on"""
    def waits(start, end):
        return [report.at - made for (account, number), report in checks.answers.items()
                if (trading := checks.record.accounts[account]).protocol != "fix"
                and start < (made := trading.created[number - 1]) < end]

    require(checks.record.greed, "no key was greedy")
    orders = checks.record.greed[0]
    require(orders.capacity / 4 <= orders.outcomes["accepted"] <= orders.capacity * LARGEST_SHARE
            and orders.outcomes.get("too_many_orders"), "the key did not get its share of the open orders", orders)
    cancels = checks.record.greed[2]
    require(cancels.outcomes.get("accepted", 0) <= FREE_REQUESTS_A_SECOND * (cancels.spell[1] - cancels.spell[0] + 1),
            "a stopped account passed its allowance", cancels[:4])
    evidence = [f"{orders.outcomes['accepted']:,} of {orders.capacity:,} open orders; bystanders' median wait "
                f"{median(waits(*orders.calm)) * 1000:.0f} ms, and beside"]
    for greed in checks.record.greed:
        beside = waits(*greed.spell)
        require(greed.pids[0] == greed.pids[1], "a node stopped", greed)
        require(not any(greed.spell[0] < at < greed.spell[1] for at, _, _ in checks.record.elections),
                "a leader was deposed", greed[:4])
        require(beside, "no bystander traded", greed[:4])
        require(max(beside) <= BYSTANDER_WAIT_S, f"a bystander waited {max(beside):.2f} s", greed[:4])
        evidence.append(f"{greed.what} {median(beside) * 1000:.0f} (worst {max(beside) * 1000:.0f});")
    return " ".join(evidence).rstrip(";")


def unreachable_leader_gives_way(checks):
    """3  A leader that others cannot call does not stop the output"""
    waits = ", ".join(f"{cut.group} {cut.end - cut.start:.1f} s" for cut in checks.record.cuts)
    require(all(cut.end - cut.start <= RESUME_S for cut in checks.record.cuts), "new trades came late or never", waits)
    return waits or "not tried without --cuts"


ALL = (amend_keeps_its_total, amend_freezes_what_it_lacks, cancel_all_takes_everything, cancel_all_is_final,
       disconnects_cancel, revocation_holds, greedy_key_gets_its_share, unreachable_leader_gives_way)
