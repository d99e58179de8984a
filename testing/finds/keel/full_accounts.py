"""A survey. The tables of accounts and of resend windows are made tiny and filled, with a leader killed between rounds. What was confirmed must be there, and what was refused must not."""
from kit import *
from collections import Counter
def main(c, control):
    c.run("capacity", "--table", "accounts", "--rows", 12); c.run("capacity", "--table", "resend_windows", "--rows", 4); paid = Counter()
    for n in range(2):
        out = [(a, *c.http("transfers", dict(id=f"t{a}", account=a, asset="#0", amount="100"))) for a in range(1, 21)]; print(Counter((x, re.sub(r"\d+", "N", str(r))[:170]) for _, x, r in out))
        for a, x, _ in out: paid[a] = max(paid[a], 100 * (x == 200))
        for a in range(1, 21):
            t = Ws(c, a); r = t.answer(t.new(tif="ioc"), 10) if t.hello["type"] == "logged_on" else t.hello; t.close(); w = Ws(c, a, scope="watch"); w.close()
            if a in (1, 4, 5, 6, 7, 12, 13, 20): print(a, r, "| watcher:", w.hello if w.hello["type"] != "logged_on" else "on")
        if not control: l = [c.leader("oms-1")]; c.kill(l); c.start(l[0]); c.ready(l[0])
        if n == 0: c.run("capacity", "--table", "accounts", "--rows", 16)
    for a in range(1, 21):
        x, r = c.http("balances", key=c.key(a, "watch")); has = sum(int(b["available"]) for b in r["balances"])
        if has != paid[a]: return f"account {a} has {has}, not {paid[a]}"
    c.run("verify")
stage(main, ["--feeds", 0, "--gateways", 1], {"heap_mib": 256}, apis=1)
