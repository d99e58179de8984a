#!/usr/bin/env python3
# relay-4. After a restore, a broker asks for its accounts' numbers, as the manual says, and then trades for an account that has never been used.
# Right: that account's next report is its `last_report` plus one. Wrong: it is 2^48 further on, with no `reports_lost`. --control: no restore.
from vkit import *

def body(c):
    small(c, "--instruments 2 --accounts 4 --gateways 1 --feeds 0 --replicas 1"); c.fund([1], [0])
    if not CONTROL: c(f"backup --to {c.work}/backup", "down", f"restore --from {c.work}/backup --accept-data-loss", "up", "resume")
    broker = c.ws("1-4", "broker"); last = broker.ask("get_numbers", account=2)["accounts"][0]["last_report"]; c.fund([2], [0])
    broker.send(type="new", account=2, request=1, symbol="I1", side="buy", price="1", quantity="1"); report = broker.until("accepted")["report"]
    return report != last + 1 and not any(m["type"] == "reports_lost" for m in broker.all), f"last_report is {last}, and the next report is {report}"
stage(body)
