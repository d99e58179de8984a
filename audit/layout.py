"""Where a new cluster puts accounts, instruments and streams, from docs/scaling.md: each is dealt out in turn."""

from typing import NamedTuple

RESULTS, TRADES = "results-1", "trades-1"


class Layout(NamedTuple):
    groups: int = 1  # Of order management, and of matching.

    def group_of(self, account_or_instrument):
        return (account_or_instrument - 1) % self.groups + 1

    def names(self, kind):
        return [f"{kind}-{group}" for group in range(1, self.groups + 1)]

    def streams(self):
        return self.names("results") + self.names("trades")

    def deciders(self, request):
        """The groups that must commit a request before it is accepted."""
        return f"oms-{self.group_of(request.account)}", f"matching-{self.group_of(request.instrument)}"


def producer(stream):
    return stream.replace("results", "matching").replace("trades", "oms")


def output(group):
    """A stream that the group's nodes hold."""
    return group.replace("matching", "results").replace("oms", "trades").replace("bus", "results")


def matching_group(trade_row):
    return int(trade_row.split(",", 3)[2])
