#!/usr/bin/env python3
# Not a case: the product is right. The standby ledger's SQLite files are deleted while the keeper runs. A serving ledger notices that at once, and refills its database.
# The keeper must too, or say that it cannot (SITE-5, SITE-2). 40 s later the first site is lost, and the standby is promoted.
# --control: the keeper is stopped meanwhile, so it starts on an empty folder.
from kit import *

def body(c):
    c.up("--standby"); c.fund([1], [0]); c.fund([2], [1]); old = trades(c, 3); c.posted("trades-1")
    def current(): return wait("the standby", lambda: (s := c.status()["standby"])["promotable"] and s["lag_ms"] < 1000 and s, 90)
    # A keeper that began later than the venue, as after add-site or a switchover, has the early rows only in its ledger.
    c("snapshot oms-1-a", "snapshot matching-1-a", "stop keeper-standby"); c.erase("keeper-standby"); c("start keeper-standby"); current(); time.sleep(3)
    if CONTROL: c("stop keeper-standby")
    for path in glob.glob(c.data("ledger-standby-1") + "/ledger.db*"): os.remove(path)
    if CONTROL: c("start keeper-standby")
    trades(c, 2, 101); time.sleep(40); c("withdraw --account 1 --asset 0 --amount 300 --id w1"); seen = current(); say(seen, os.listdir(c.data("ledger-standby-1")))
    said = next(line for line in c("status").splitlines() if "standby site" in line); say(open(c.dir + "/logs/keeper-standby.log").read()[-600:])
    c.kill(*[n["name"] for n in c.status()["nodes"] if "standby" not in n["name"]]); c.run("promote standby --accept-data-loss --old-site-is-stopped", show=True); time.sleep(3)
    statement, verify = c.run("statement --account 1", show=True), c.run("verify", show=True)
    return old[0]["trade_id"] not in statement.stdout, f"status said '{said}'; afterwards the statement exits {statement.returncode} and {'has' if old[0]['trade_id'] in statement.stdout else 'lacks'} the first trade, and verify exits {verify.returncode}"
stage(body)
