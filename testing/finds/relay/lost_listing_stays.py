#!/usr/bin/env python3
# relay-1. SOL-USD is listed as instrument 3 while one member of oms-1 is down. The other two lose their disks, and that member is forced.
# The command names the listing as lost. Later DOGE-USD is listed under the free number 3. The gateway and the feed have run all along.
# Right: SOL-USD is unknown, and DOGE-USD trades. Wrong: an order for SOL-USD enters DOGE-USD's book, DOGE-USD is unknown, and the feed shows that book as SOL-USD's.
# --control: the gateway and the feed are restarted after the admission, which the manual does not ask for.
from vkit import *

def body(c):
    small(c, "--instruments 2 --accounts 10 --gateways 1 --feeds 1"); c.fund([1], [0]); feed_port = c.ports("websocket")[1]
    survivor = c.follower("oms-1"); lost = [n for n in c.members("oms-1") if n != survivor]; c.ws(1).close(); c.posted("changes-1"); time.sleep(2); c("stop " + survivor)
    c("add-instrument --instrument 3 --symbol SOL-USD --base 3 --tick 0.01 --lot 100"); c.posted("changes-1")
    Ws(feed_port, None).ask("get_instruments"); time.sleep(2)
    c.kill(*lost); c.erase(*lost); c.start(*lost, survivor); c(f"force-admission {survivor} --accept-data-loss", show=True); c.leader("oms-1"); c("setup")
    if any(r["symbol"] == "SOL-USD" for r in c.rows("instruments")): raise Unstaged("the listing was not lost")
    if CONTROL: c("restart gateway-1 feed-1")
    time.sleep(2); c("add-instrument --instrument 3 --symbol DOGE-USD --base 4", show=True); time.sleep(3)
    trader = wait("a logon", lambda: (t := c.ws(1)).hello.get("type") == "logged_on" and t); wrong = []
    old, new = trader.order("SOL-USD", "buy", "1.50", 200), trader.order("DOGE-USD", "buy", 7, 1); print("SOL-USD:", old, "\nDOGE-USD:", new)
    book = c("book DOGE-USD", show=True)
    if old["type"] == "accepted": wrong.append("a buy of 200 SOL-USD at 1.50 is accepted" + ", and rests in DOGE-USD as 2 at 150" * (",150,2" in book))
    if new["type"] != "accepted": wrong.append(f"an order for DOGE-USD is refused as {new.get('outcome')}")
    for symbol, listed in ("SOL-USD", False), ("DOGE-USD", True):
        reader = Ws(feed_port, None); reader.send(type="subscribe", symbol=symbol); m = reader.until("book_snapshot", "failed"); print("feed:", m)
        if (m["type"] == "book_snapshot") != listed: wrong.append(f"the feed answers {m['type']} for {symbol}")
    return wrong, "; ".join(wrong) or "only DOGE-USD trades"
stage(body)
