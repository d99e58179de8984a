"""A survey, not a find: with two groups of each kind, loses each group in turn and prints what the other accounts and instruments can still do."""
from kit import *
def main(c, control):
    c.fund(range(1, 9), [0, 1, 2])
    for a in (5, 6): c.run("account-mode", "--account", a, "shared")
    def survey(g, m):
        S = f"I{m}"; o = g - 1; out = {}
        def step(name, f):
            t = now()
            try: r = f()
            except Exception as e: r = repr(e)[:80]
            out[name] = f"{r} {now() - t:.1f}s"
        def H(path, body=None, a=5 + o, key=None):
            code, r = c.http(path, body, c.key(a) if key is None else key, timeout=7); return code, r.get("status", r.get("error", ""))[:110]
        def ws():
            t = Ws(c, 1 + o); r = t.answer(t.new(symbol=S), 4)["type"], t.answer(t.post("cancel_all"), 4)["type"]; t.close(); return r
        def fix():
            t = Fix(c, 3 + o); r = t.answer(t.new(symbol=S, tif=3), 4)[150]; t.close(); return r
        def tab():
            t = Ws(c, 5 + o, shared=True); t.write(ws_frame(dict(type="new", client_order_id=new_id(), symbol=S, side="buy", price="1", quantity="1", tif="ioc"))); r = t.wait(lambda m: m["type"] == "answer", 6)["outcome"]; t.close(); return r
        def sub():
            t = Ws(c, 7 + o, scope="watch"); t.write(ws_frame(dict(type="subscribe", symbol=S, channel="book"))); r = t.wait(lambda m: m["type"] != "logged_on", 4)["type"]; t.close(); return r
        def http():
            i = new_id(); T = dict(symbol=S, side="buy", price="1", quantity="1")
            step("order", lambda: H("orders", dict(T, client_order_id=i))); step("lookup", lambda: H("order?client_order_id=" + i)); step("cancel", lambda: H("cancel", dict(target=i)))
        par(lambda x: step(*x), dict(ws=ws, fix=fix, tab=tab, sub=sub, http=http, balances=lambda: H("balances", a=1 + o), orders=lambda: H("orders", a=3 + o), closed=lambda: H("closed-orders?from=%d" % (now() * 1000 - 9e5), a=7 + o), book=lambda: H("book?symbol=" + S, key=""), cancelall=lambda: H("cancel-all", dict(symbol=f"I{m + 2}"))).items())
        return out
    print("none", survey(2, 2), flush=True)
    for lost, g, m in [("oms-1", 2, 2), ("oms-2", 1, 1), ("matching-1", 2, 2), ("matching-2", 1, 1), ("bus-1", 1, 1)]:
        c.kill(c.members(lost)); time.sleep(3); print(lost, survey(g, m), flush=True)
        edge = ["api-1", "gateway-1"]; c.kill(edge); par(c.start, edge); time.sleep(5); print(lost, "restarted edge", survey(g, m), flush=True); par(c.start, c.members(lost)); time.sleep(3)
stage(main, ["--replicas", 1, "--feeds", 0, "--gateways", 1, "--oms-groups", 2, "--matching-groups", 2, "--bus-groups", 2], {"heap_mib": 256}, apis=1)
