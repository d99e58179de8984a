#!/usr/bin/env python3
# anvil-1. A venue of three hosts has a standby site. The first host is down while a trade is made. The trade is published, a consumer
# reads it, and the standby's ledger posts it. The other two hosts lose their disks, and the first host's replicas are admitted by force.
# The command reads the standby's ledger, so it must refuse them (BAK-10, BAK-22, SITE-14).
# --control: the first host's ledger stays up, so a serving ledger has the trade too.
from kit import *
import sqlite3

def body(c):
    c.up("--standby", replicas=3); c.fund([1], [0]); c.fund([2], [1]); c.posted("changes-1"); time.sleep(2)
    groups = "bus-1", "matching-1", "oms-1"; survivors = [c.follower(group) for group in groups]; ledgers = c.members("ledger")
    down = survivors + ledgers[:1] * (not CONTROL); c.kill(*down)
    first = trades(c, 1, 100)[0]; wait("the bus", lambda: (c.stream("trades-1") or {}).get("published_id") == 1)
    def at_standby(): return sqlite3.connect(f"file:{c.data('ledger-standby-1')}/ledger.db?mode=ro", uri=True).execute("SELECT id, trade_id, price FROM trades").fetchall()
    before = wait("the standby's ledger", at_standby); wait("a ledger", lambda: first["trade_id"] in c.run("statement --account 1").stdout); time.sleep(1)
    lost = [name for group in groups for name in c.members(group) if name not in survivors] + ledgers[1:]
    c.kill(*lost, "gateway-1"); c.erase(*lost); c.start(*down, *lost, "gateway-1"); said = ""
    for name in survivors:
        for _ in range(4):  # The ledgers may be starting.
            forced = c.run(f"force-admission {name} --accept-data-loss", show=True); said += forced.text
            if not forced.returncode or "trades-1" in forced.text and "IDs 1 to 1" in forced.text: break
            time.sleep(3)
        if forced.returncode and "IDs 1 to 1" in forced.text: return False, f"{name} is refused"
        if forced.returncode: raise Unstaged(forced.text)
        c.leader(name[:-2])
    time.sleep(5); second = trades(c, 1, 200)[0]; c.posted("trades-1"); time.sleep(5)
    say(c.run("status").stdout[-500:]); verify = c.run("verify")
    return second["trade_id"] == first["trade_id"], f"all three are admitted with {said.count('WILL BE LOST')} lines of loss; trade {first['trade_id']} at 100 is gone, the next is {second['trade_id']} at 200, and the standby's ledger has {at_standby()}; verify exits {verify.returncode}"
stage(body)
