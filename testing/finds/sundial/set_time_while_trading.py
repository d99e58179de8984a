#!/usr/bin/env python3
# No find. The hosts reboot onto clocks that are a day ahead. The clocks are mended, and set-time is run while a trader goes on entering orders.
# Later past books must have every order that rests. --control: the trader pauses while set-time runs. Pages of closed orders are followed too.
from kit import *
def body(c):
    N = 40; c.step(0); c.up(instruments=N); c.fund([1], assets=(0,)); c.reboot(int(OPT.get("ahead", DAY))); say("alarms:", c.alarms())
    w = c.ws(1); c.step(0); go = [True]; sent = []
    def enter(i): sent.append((i, w.new(f"I{i}", "buy", 10, 1)))
    def trade():
        while go: enter(1); time.sleep(.005)
    t = threading.Thread(target=trade); enter(1); time.sleep(1)
    if not CONTROL: t.start()
    c("set-time", show=True); go.clear(); CONTROL or t.join(); time.sleep(1); enter(1); time.sleep(2)
    rests = sum(m["type"] == "accepted" for m in w.all); say(len(sent), "sent,", rests, "accepted")
    results = []
    for _ in range(2):
        at = c.now(); time.sleep(1.5); p = c.run(f"book I1 --at {at}", show=True)
        results.append((p.returncode, sum(int(float(r["quantity"])) for r in csv.DictReader(io.StringIO(p.stdout)))))
    c.run("book I1", show=True)
    rows = c.rows("requests --account 1"); say(rows[0])
    last = None
    for r in rows:
        k = [v[:10] for v in r.values() if re.match(r"\d{4}-", v)]
        if k != last: say(r["request"], k)
        last = k
    return any(r != (0, rests) for r in results), f"{rests} lots rest; book --at gave (exit, lots) {results}"
stage(body)
