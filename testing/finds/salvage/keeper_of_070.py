#!/usr/bin/env python3
# Not a case. 0.7.0 with two groups of each kind and a consumer that has read nothing. Its keeper takes a new copy, is upgraded first, and must fetch
# the unread messages from 0.7.0's members. Then a promotion with a fill and an order on their way, a restore, and the checks.
from kit import *
def body(c):
    c.exe = os.environ.get("OLD_070", "../old070") + "/kestrel"; c.up("--standby --oms-groups 2 --matching-groups 2"); c.fund([1, 2], [0, 1, 2]); bad = []
    for s in "trades-1", "trades-2", "results-1", "results-2": c(f"register-consumer --stream {s} risk")
    def current(): return wait("the standby", lambda: (s := c.status()["standby"])["promotable"] and s["lag_ms"] < 1000 and not s.get("note"), 60)
    ids = [f["trade_id"] for i in ("I1", "I2") for f in trades(c, 3, symbol=i)]; current(); c(f"backup --to {c.work}/b0", "stop keeper-standby"); c.erase("keeper-standby"); c("start keeper-standby"); current()
    c("stop keeper-standby"); c.exe = NEW; c("start keeper-standby"); time.sleep(6); current(); c("withdraw --account 1 --asset 0 --amount 1 --id w1")
    print(open(c.dir + "/logs/keeper-standby.log").read()[-1500:]); ids += [f["trade_id"] for i in ("I1", "I2") for f in trades(c, 2, symbol=i)]
    a, b = login(c, 1), login(c, 2); a.order("I1", "buy", 100, 1); c.signal(signal.SIGSTOP, "matching-1-a", "matching-2-a") if False else None
    pids = {n["name"]: n["pid"] for n in c.status()["nodes"] if n["pid"]}
    for m in "matching-1-a", "matching-2-a": os.kill(pids[m], signal.SIGSTOP)
    b.new("I1", "sell", 100, 1); a.new("I2", "buy", 90, 1); time.sleep(.7); os.kill(pids["oms-2-a"], signal.SIGSTOP); os.kill(pids["matching-1-a"], signal.SIGCONT); time.sleep(1)
    for name, pid in pids.items():
        if "standby" not in name: os.kill(pid, signal.SIGKILL)
    time.sleep(1); c("promote standby --accept-data-loss --old-site-is-stopped", show=True)
    def saved(kind): return {r["trade_id"].lstrip("'") for f in glob.glob(c.dir + f"/data/keeper-standby/promotion-*/{kind}-*.csv") for r in csv.DictReader(open(f))}
    for kind in "trades", "results":
        if set(ids) - saved(kind): bad.append((kind, set(ids) - saved(kind)))
    def check(title):
        for line in "verify", "statement", "requests --account 1", "requests --account 2 --results", f"book I1 --at {now() - 1500}", f"book I2 --at {now() - 1500}", f"book I2 --at {early}":
            p = c.run(line, show=line.startswith("book"))
            if p.returncode or "not checked" in p.text: bad.append((title, line, p.returncode, p.stderr[-400:] or p.text[-400:]))
    early = now(); c("resume"); trades(c, 1); time.sleep(2); check("promoted"); c(f"backup --to {c.work}/b1", "up"); current(); trades(c, 1); c("revoke trade 5 --serial 1", "down")
    for n in 0, 1:
        c(f"restore --from {c.work}/b{n} --accept-data-loss", show=True); c("up", "resume"); trades(c, 1); time.sleep(2); check(f"restored {n}"); current()
        if login(c, 5).hello.get("type") == "logged_on": bad.append("revived")
        c("down")
    return bool(bad), str(bad)
stage(body)
