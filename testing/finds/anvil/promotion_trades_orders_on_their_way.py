#!/usr/bin/env python3
# anvil-5. The venue is halted, and matching goes away. `resume` is run, and two crossing orders are let in. They never reach matching,
# and then the site is lost. The promotion must cancel them (SITE-10), and its report says that it has.
# --control: the venue was never halted, so no resume is on its way ahead of the orders.
from kit import *

def body(c):
    c.up("--standby"); c.fund([1], [0]); c.fund([2], [1]); a, b = c.ws(1), c.ws(2); b.order("I1", "sell", 100, 5)
    if not CONTROL: c("halt")
    c.kill("matching-1-a")
    if not CONTROL: c.run("resume", show=True)
    a.new("I1", "buy", 100, 5); time.sleep(3); say("the buyer has", a.all[1:])
    if any(m["type"] == "refused" for m in a.all): raise Unstaged("the order was not let in")
    c.kill(*[n["name"] for n in c.status()["nodes"] if "standby" not in n["name"]])
    said = c("promote standby --accept-data-loss --old-site-is-stopped", show=True); listed = list(csv.DictReader(open(glob.glob(c.data("keeper-standby") + "/promotion-*/orders-1-1.csv")[0]))); say(listed)
    bought = c.balances().get((1, 1), 0); c.run("statement --account 1", show=True)
    return bought > 0, f"the report says '{re.search('orders-1-1: (.*)', said)[1]}', and the buyer has bought {bought} lots"
stage(body)
