"""A survey, not a find: clients that connected before `add-group bus`, `matching` and `oms` use the new groups, also with the old bus group away."""
from kit import *
def main(c, control):
    def post(p, **b): r = c.http(p, b); assert r[0] == 200, r
    def fund(a): [post("transfers", id=f"t{a}-{x}", account=a, asset=f"#{x}", amount="100000") for x in (0, 1)]
    for a in range(1, 6): fund(a)
    post("account-mode", account=3, mode="shared"); c.run("fees", "--maker-bps=-100", "--taker-bps", 500); c.run("bands", "--instrument", 1, "--bps", 1000, "--reference", 100); c.run("report-transfers"); H = dict(heartbeat_ms=60000)
    w, f, sub, watch = Ws(c, 1, **H), Fix(c, 2, t108=30), Ws(c, 4, scope="watch", **H), Ws(c, 2, scope="watch", **H); feed = Ws.__new__(Ws); feed.open(c.nodes["feed-1"]["websocket_port"]); feed.write(HELLO)
    while feed.file.readline().strip(): pass
    feed.run(); feed.beats = False
    def subscribe(s): [t.write(ws_frame(dict(type="subscribe", symbol=s, channel=ch))) for t in (sub, feed) for ch in ("trades", "book", "ticker")]; time.sleep(1.5)
    subscribe("I1"); w.answer(w.new("sell", 100, 50)); f.answer(f.new("buy", 100, 20)); time.sleep(12)
    for kind in ("bus", "matching", "oms"):
        print(c.run("add-group", kind))
        for n in tomllib.load(open(c.dir + "/cluster.toml", "rb"))["node"]: c.nodes.setdefault(n["name"], {**n, "port": int(n["address"].split(":")[1]), "gid": 5050})
    c.run("add-instrument", "--instrument", 9, "--symbol", "NEW", "--base", 1, "--quote", 0, "--tick", 1, "--lot", 1, "--matching-group", 2); c.run("add-accounts", "--from", 101, "--to", 104, "--oms-group", 2)
    fund(101); fund(102); post("account-mode", account=102, mode="shared"); subscribe("NEW"); n = Ws(c, 101, **H)
    def round():
        n.write(ws_frame(dict(type="get_balances"))); print("market", n.answer(n.post("new", symbol="I1", side="buy", quantity="5", market=True))["type"])
        for s in ("NEW", "I1"):
            n.answer(n.new("sell", 100, 60, s)); f.answer(f.new("buy", 100, 20, s))
            for a in (3, 102): print(s, a, c.http("orders", dict(symbol=s, side="buy", price="100", quantity="20"), c.key(a)))
        time.sleep(3); print("fills", [(m["symbol"], m["quantity"], m.get("fee")) for m in n.got if m["type"] == "fill"], "FIX", sum(m.get(150) == "F" for m in f.got), sum(m["type"] == "fill" for m in watch.got))
        for t in (sub, feed): print([(m["type"], m.get("symbol"), len(m.get("trades", ())), m.get("detail")) for m in t.got if m["type"] in ("trades", "failed") or "gap" in m["type"]])
    round(); c.kill(c.members("bus-1")); round(); par(c.start, c.members("bus-1")); time.sleep(8)
    for p in ("tickers?symbol=NEW", "tickers?symbol=I1", "trades?symbol=NEW", "fills?account=101", "fills?account=2", "transfers?account=101", "closed-orders?account=102"):
        code, r = c.http(p); print(p, code, r if "tick" in p or code != 200 else [len(v) for v in r.values() if isinstance(v, list)], r.get("more"))
    r = c.http("busts", dict(trade_id=[m for m in n.got if m["type"] == "fill"][0]["trade_id"])); print(r); print(c.attempt("status").stdout, c.logged("(.*(?:ALARM|Exception).*)")); d = c.attempt("verify"); print(d.returncode, d.stdout[-200:], d.stderr)
stage(main, ["--replicas", 1, "--feeds", 1, "--gateways", 1], {"heap_mib": 256}, apis=1)
