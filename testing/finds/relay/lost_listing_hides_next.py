#!/usr/bin/env python3
# relay-1, second form, with no number used twice. A forced admission of oms-1 loses the listing of instrument 3. Later a new pair of known assets is listed as 4.
# A shared account trades it over HTTP, and then I1, while a watcher listens over WebSocket. The gateway and the feed have run all along.
# Right: the new pair trades everywhere, and the watcher gets its reports. Wrong: the gateway and the feed never learn of it, and the watcher's reports stop with no word.
# --control: the gateway and the feed are restarted after the admission, which the manual does not ask for.
from vkit import *
import kit

def body(c):
    small(c, "--instruments 2 --accounts 10 --gateways 1 --feeds 1"); c.fund([1, 2], [0, 2]); c("add-api", "account-mode --account 2 shared"); feed_port = c.ports("websocket")[1]
    survivor = c.follower("oms-1"); lost = [n for n in c.members("oms-1") if n != survivor]; c.ws(1).close(); c.posted("changes-1"); time.sleep(2); c("stop " + survivor)
    c("add-instrument --instrument 3 --symbol LOST --base 2 --quote 1"); c.posted("changes-1"); Ws(feed_port, None).ask("get_instruments"); time.sleep(2)
    c.kill(*lost); c.erase(*lost); c.start(*lost, survivor); c(f"force-admission {survivor} --accept-data-loss"); c.leader("oms-1"); c("setup")
    if any(r["symbol"] == "LOST" for r in c.rows("instruments")): raise Unstaged("the listing was not lost")
    if CONTROL: c("restart gateway-1 feed-1")
    time.sleep(6); c("add-instrument --instrument 4 --symbol NEW --base 1 --quote 2", show=True); time.sleep(3); wrong = []
    trader, watcher = [wait("a logon", lambda: (t := c.ws(*who)).hello.get("type") == "logged_on" and t) for who in ((1,), (2, "watch"))]
    answer = trader.order("NEW", "buy", 7, 1); print(answer)
    if answer["type"] != "accepted": wrong.append(f"an order for NEW is refused as {answer.get('outcome')}")
    listed = [i["symbol"] for i in Ws(feed_port, None).ask("get_instruments")["instruments"]]
    if listed != ["I1", "I2", "NEW"]: wrong.append(f"the feed lists {listed}")
    shared = kit.Shared(c.ports("api")[0], c.key(2)); shared.place("buy", 7, symbol="NEW"); shared.place("buy", 7); got = watcher.drain(10); print(got)
    if len(got) != 2: wrong.append(f"the watcher has {len(got)} of 2 reports after 10 s, and is {'closed' if watcher.dead else 'still connected'}")
    return wrong, "; ".join(wrong) or "NEW is known everywhere"
stage(body)
