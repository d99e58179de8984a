"""No fault. A FIX firm has resting orders. Other accounts' open orders then fill note_bytes, and shared accounts go on sending orders, which are refused.
Each refusal's ID takes room in the table's reserve, which the FIX session needs. Its first cancel is not carried out. --control: the shared accounts stop at their first refusal."""
from kit import *
def main(c, control):
    CAP = int(os.environ.get("CAP", 4_000_000)); c.fund(range(1, 6), [0]); c.run("capacity", "--table", "note_bytes", "--rows", CAP)
    for a in range(2, 6): c.run("account-mode", "--account", a, "shared")
    used = lambda: int(re.search(r"note_bytes,(\d+)", c.run("capacity"))[1])
    cod = {"t108": 30, **({"t8013": "Y"} if os.environ.get("COD") else {})}; f = Fix(c, 1, **cod); w = Ws(c, 1, scope="watch", heartbeat_ms=60000)
    for _ in range(int(os.environ.get("ORDERS", 28))): mine = [f.new() for _ in range(50)]; assert f.answer(mine[-1])[150] == "0", f.got[-1]
    time.sleep(2); print("FIX holds", used(), flush=True)
    tabs = [Ws(c, a, shared=True, heartbeat_ms=60000) for a in range(2, 6)]
    def burst(n):
        ids = {}
        for t in tabs:
            t.got.clear(); ids[t] = [new_id() for _ in range(n)]; t.write(b"".join(ws_frame(dict(type="new", client_order_id=i, symbol="I1", side="buy", price="1", quantity="1")) for i in ids[t]))
        for t in tabs: assert t.wait(lambda m: sum(x["type"] == "answer" for x in t.got) >= n), t.got[-1]
        return Counter((m["outcome"], m["final"]) for t in tabs for m in t.got if m["type"] == "answer")
    end = now() + 200
    for _ in range(2):
        while not (got := burst(100))["overloaded", True]: assert now() < end; time.sleep(1 if got["overloaded", False] else 0)
        print("full at", used(), flush=True); f.answer(f.new()); time.sleep(18)
    while not control and not burst(100)["overloaded", False]: pass
    print("then", used(), flush=True); time.sleep(2); tries = []
    for n in range(3):
        if f.ended: tries.append("the session was closed: " + str([m.get(58) for m in f.got if m[35] == "5"])); f = Fix(c, 1, **cod); time.sleep(1)
        f.got.clear()
        with suppress(OSError): f.send("F", {11: f"c{n}", 41: mine[-1], 55: "I1", 54: 1, 60: fix_time(now())})
        if (m := f.wait(lambda m: m.get(11) == f"c{n}", 8)) and m.get(150) == "4": break
        tries.append(f"a cancel got {m and m.get(58)}")
    time.sleep(1); gone = Counter(x["reason"] for x in w.got if x["type"] == "cancelled"); print(*[x[2][:300] for x in c.logged("(.*(?:room|notes).*)")], sep="\n")
    if tries: return f"{'; '.join(tries)}. Cancelled in all: {dict(gone)}"
from contextlib import suppress
from collections import Counter
stage(main, ["--replicas", 1, "--feeds", 0, "--gateways", 1], {"heap_mib": 256})
