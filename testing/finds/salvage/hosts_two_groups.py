#!/usr/bin/env python3
# Not a case. Three hosts of 0.7.0, two groups of order management. Traders trade through a bus outage until every replica is killed. Host 3 loses its
# disks. This release restores by the manual. Every fill that a trader saw must be saved, and the revoked key must stay revoked.
from kit import *
import kit
def body(v):
    new = kit.NEW; kit.NEW = os.environ.get("OLD_070", "../old070") + "/kestrel"
    a, b, d = v.install("--feeds 0 --oms-groups 2"); kit.NEW = new; a.fund([1, 2], [0, 1]); backup, plan, ev = (v.work + x for x in ("/backup", "/plan", "/ev")); a(f"backup --hold-ms 1000 --to {backup}"); say("up")
    was = a.balances(); x, y = v.ws(1), v.ws(2); on = True
    def load():
        try:
            while on: x.new("I1", "buy", 100, 1); y.new("I1", "sell", 100, 1); time.sleep(.02)
        except OSError: pass
    def kill(*kinds):
        for h in v.all:
            for n in h.names:
                if n.startswith(kinds): os.kill(int(open(f"{h.dir}/run/{n}.pid").read().split()[0]), signal.SIGKILL)
    threading.Thread(target=load, daemon=True).start(); time.sleep(2); kill("bus"); time.sleep(1); a("revoke trade 5 --serial 1", "withdraw --account 2 --asset 0 --amount 3 --id payout"); a.run("snapshot oms-1-b"); time.sleep(2)
    kill("oms", "matching", "gateway"); on = False; seen = {m["trade_id"] for m in x.all + y.all if m["type"] == "fill"}; say(len(seen), "fills seen")
    for h in v.all: h.exe = new
    v.stop("ledger"); d.erase(*[n for n in d.names if n.startswith(("oms", "matching"))]); v.start("bus", "ledger"); a.leader("bus-1")
    for h in b, d: h(f"restore --from {backup} --write-evidence {ev}", show=True)
    a(f"restore --from {backup} --evidence {ev} --write-plan {plan} --accept-data-loss --save-missing {v.work}/missing", show=True)
    v.stop("ledger"); v.each(lambda h: h(f"restore --from {backup} --plan {plan}")); v.each(lambda h: h("up")); a("setup", "resume"); bad = []
    def saved(kind): return {r["trade_id"].lstrip("'") for f in glob.glob(v.work + f"/missing/**/{kind}-*.csv", recursive=True) for r in csv.DictReader(open(f))}
    if seen - saved("trades"): bad.append(("trades", seen - saved("trades")))
    # Results that the bus had trimmed are in no file, and the command says so.
    if v.ws(5).hello.get("type") == "logged_on": bad.append("revived")
    if a.balances() != was: bad.append("balances")
    for line in "verify", "statement", "requests --account 1":
        if (p := a.run(line)).returncode: bad.append((line, p.text[-400:]))
    return bool(bad), str(bad)
stage(body, Hosts)
