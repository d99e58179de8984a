#!/usr/bin/env python3
# A load and a checker: random clock events, with pages followed and days printed between them, against books from traders' reports. seed=1 seconds=100 oms=1
from kit import *
import random
R = random.Random(int(OPT.get("seed", 1)))
def body(c):
    G = int(OPT.get("oms", 1)); c.step(0); c.up(f"--oms-groups {G}"); c("add-api"); c.fund([1, 10]); c("await api-1"); admin = c.key("office", "admin"); bad = []
    start = c.now() - 120000; paths = ("fills", "transfers", "closed-orders"); want = {p: [] for p in paths}; want["transfers"] = None; wires = []
    cur = {(p, k): f"from={start - (k == 'b') * 40 * DAY * 1000}" for p in paths for k in "ab"}; got = {k: [] for k in cur}; days = {}; last = {}
    def trade(mine):
        a, b = c.ws(1), c.ws(10)
        if mine:
            n = a.order("I1", "sell", 100, 1)["request"]; b.order("I1", "buy", 100, 1); want["fills"].append(a.until("fill")["trade_id"]); want["closed-orders"].append(str(n))
        a.close(); b.close(); id = f"w{R.randrange(10**9)}"; who = 1 if mine else 2
        code, r = c.api("transfers", admin, dict(id=id, account=who, asset=0, amount="1"))
        if code != 200: c(f"deposit --account {who} --asset 0 --amount 1 --id {id}")
        if mine: wires.append(id)
    def follow(final=False):
        time.sleep(.7)
        for (p, k) in cur:
            if not final and R.random() < .25: continue
            for _ in range(40 if final else 4):
                code, page = c.api(f"{p}?limit={2 if k == 'a' else 50}&{cur[p, k]}", c.key(1)); last[p, k] = code, page.get("error")
                if code == 200:
                    got[p, k] += [x["order"] if p == "closed-orders" else x.get("trade_id") or x["id"] for x in page["orders" if p == "closed-orders" else p]]; cur[p, k] = "after=" + page["next"]
                    if not page["more"]: break
                elif code != 429 and not final: say("  page", p, k, code, str(page)[:150], cur[p, k]); break
                time.sleep(.1)
    def statement():
        time.sleep(1.1); d = "statement " + day_ending(c.now()); p = c.run(d); say("  ", d, p.returncode, p.text[:120] if p.returncode else "")
        if not p.returncode: days[d] = p.stdout
    end = time.time() + int(OPT.get("seconds", 100)); top = 0; trade(1); follow()
    while time.time() < end:
        r = R.random(); o = 0 if CONTROL else R.choice([0, 0, top + 200, top + 3600, top + DAY, -300, -3600]); top = max(top, o)
        if r < .2: say("reboot", o); c.reboot(o); c("await api-1")
        elif r < .7: say("set", o); c.step(o); c.run("set-time")
        elif r < .8: say("step", o); c.step(o)
        else: statement()
        trade(R.random() < .7); follow()
    c.step(top + 3600); c("set-time"); trade(1); follow(True); follow(True)
    for (p, k), items in got.items():
        items = [x for x in items if not x.startswith("fund")]; w = wires if p == "transfers" else want[p]
        if items != w: bad.append(p + k); say("BAD", p, k, last[p, k], cur[p, k], "lacks", [x for x in w if x not in items], len(items), len(w))
    for d, text in days.items():
        p = c.run(d)
        if p.stdout != text: bad.append(d); say("BAD", d, p.returncode, p.text[-600:], text[-600:])
    return bool(bad), f"{len(wires)} rounds, {len(days)} days, wrong: {bad}"
stage(body)
