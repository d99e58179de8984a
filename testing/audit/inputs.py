"""What the matching groups were given, in their order, as far as a client can tell."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from typing import NamedTuple

from record import Answer, Request
from venue import EVERY, PROBED, SWEPT, TRADED

AT_THE_END = 2**62


class Input(NamedTuple):
    sequence: float
    request: Request
    time_ms: int = 0
    row: str = ""  # A probe's result, which is taken as it is.


def matching_inputs(record, accepted):
    """A request's time is that of its `accepted`, which every result of the request must then have."""
    times = {(account, report.body.request): report.stamp.time_ms for account, trading in record.accounts.items()
             for report in trading.replayed if isinstance(report.body, Answer)}
    inputs = []
    for group, stream in enumerate(record.layout.names("results"), 1):
        named = [Input(sequence, request, times.get(request[:2], 0)) for sequence, request in accepted
                 if request.instrument != EVERY and record.layout.group_of(request.instrument) == group]
        sequences, unexplained = {entry.sequence for entry in named}, defaultdict(dict)
        for _, row in record.tails[stream]:
            _, _, sequence, _, instrument, account, *_, time_ms = row.split(",")[:12]
            sequence, instrument, account = int(sequence), int(instrument), int(account)
            if instrument in PROBED:
                inputs.append(Input(sequence, Request(account, 0, "probe", instrument), row=row))
            elif sequence not in sequences:
                unexplained[account, instrument][sequence] = int(time_ms)
        inputs += named
        for account in record.accounts:
            own = [entry for entry in named if entry.request.account == account]
            sweeps = [request for _, request in accepted if request.account == account and request.instrument == EVERY]
            for instrument in (*TRADED, SWEPT):
                if record.layout.group_of(instrument) == group:
                    inputs += shares_of(sorted(sweeps), instrument, own, unexplained[account, instrument])
    return sorted(inputs, key=lambda entry: entry.sequence)


def shares_of(sweeps, instrument, own, unexplained):
    """A `cancel_all` of every instrument has one answer, so only results show its sequence on each of them.

    That must lie between those of the account's requests before and after it. With no such result it is put at the
    latest place, where the matcher must find nothing to cancel.
    """
    numbers, seen = [entry.request.number for entry in own], sorted(unexplained)
    for request in sweeps:
        place = bisect_left(numbers, request.number)
        after = own[place - 1].sequence if place else 0
        before = own[place].sequence if place < len(own) else AT_THE_END
        first = bisect_right(seen, after)
        sequence = seen[first] if first < len(seen) and seen[first] < before else before - 0.5
        yield Input(sequence, request._replace(instrument=instrument), unexplained.get(sequence, 0))
