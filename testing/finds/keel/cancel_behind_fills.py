"""oms-2 is killed. A shared account of oms-1 polls /v1/fills, one call at a time, and closes the connection after 1 s without an answer. The API goes on counting those calls.
The account's first cancel of an open order then gets 429, with no other call of the key open. --control: oms-2 is killed, and nobody polls."""
from kit import *
def main(c, control):
    c.fund([1], [0]); c.run("account-mode", "--account", 1, "shared"); key = c.key(1); orders = []
    for _ in range(8): orders.append(new_id()); r = c.http("orders", dict(client_order_id=orders[-1], symbol="I1", side="buy", price="1", quantity="1"), key); assert r[0] == 200, r
    assert c.http("fills", key=key)[0] == 200; c.kill(c.members("oms-2")); got = []
    for target in orders:
        for _ in range(2): time.sleep(1) if control else c.http("fills", key=key, timeout=1)
        code, r = c.http("cancel", dict(client_order_id=new_id(), target=target), key); got.append(code); print(code, r, flush=True)
    left = len(c.http("orders", key=c.key(1, "watch"))[1]["orders"])
    if 429 in got: return f"{got.count(429)} of {len(got)} first cancels got 429, and {left} orders stay open"
    assert set(got) == {200}
stage(main, ["--replicas", os.environ.get("REPLICAS", 1), "--feeds", 0, "--gateways", 1, "--oms-groups", 2], {"heap_mib": 256}, apis=1)
