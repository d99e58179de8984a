"""No fault. Four shared accounts rest orders until note_bytes is 90% full, and two minutes later an operator runs cancel-book. All their IDs become recent at once.
A fifth shared account, which has no ID at all, is then refused every order for 15 s, as having "too many recent requests". --control: they fill it to 60%."""
from kit import *
def main(c, control):
    CAP = 1_000_000; c.run("capacity", "--table", "note_bytes", "--rows", CAP)
    for a in range(1, 6):
        for call in (("account-mode", dict(account=a, mode="shared")), ("transfers", dict(id=f"t{a}", account=a, asset="#0", amount="1000000"))): assert c.http(*call)[0] == 200, c.http(*call)
    tabs = [Ws(c, a, shared=True, heartbeat_ms=60000) for a in range(1, 5)]; terms = dict(side="buy", price="1", quantity="1"); rest = 0; end = now() + 120
    while rest * 336 < CAP * (.6 if control else .9):
        assert now() < end
        for t in tabs: t.got.clear(); t.write(b"".join(ws_frame(dict(terms, type="new", symbol="I1", client_order_id=new_id())) for _ in range(10)))
        for t in tabs: assert t.wait(lambda m: sum(x["type"] == "answer" for x in t.got) == 10)
        took = sum(m.get("outcome") == "accepted" for t in tabs for m in t.got if m["type"] == "answer"); rest += took; time.sleep(0 if took == 40 else 1)
    order = lambda a: c.http("orders", dict(terms, symbol="I2", tif="ioc", client_order_id=new_id()), c.key(a))
    time.sleep(125); assert order(1)[0] == 200; c.run("cancel-book", "--instrument", 1); time.sleep(.5); t = now(); first = order(5)
    if first[0] == 200: return print(rest, "orders were closed")
    while order(5)[0] != 200 and now() < t + 150: time.sleep(.5)
    return f"after {rest} orders of others had closed, account 5 got {first[0]} {first[1]['error']!r} for {now() - t:.0f} s"
stage(main, ["--replicas", 1, "--feeds", 0, "--gateways", 1], {"heap_mib": 256}, apis=1)
