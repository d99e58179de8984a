#!/usr/bin/env python3
"""Protected FIX and WebSocket traders with 1 s heartbeats enter orders, give up after 2.4 silent intervals, and return. Order management's leader is killed, a majority is paused,
and gateways are paused. No confirmed order may be missing at the end, and none may be there twice. --control has no faults."""
from kit import *
import random
def stage(c):
    c.up("--feeds", 0, replicas=3, gateways=2); c.fund(1, 0); c.fund(2, 0); keys = c.key("trade", 1), c.key("trade", 2); done, quiet = threading.Event(), threading.Event(); sure, links = {1: set(), 2: set()}, []
    fixes, sockets = c.ports("fix"), c.ports("websocket"); gateways = re.findall(r'name = "(gateway[^"]*)"', c.text())
    def fix(old): return Fix(random.choice(fixes), keys[0], {108: 1, 8013: "Y", **({} if old else {141: "Y"})}, *((old.sent, old.kept) if old else ()))
    def ws(old):
        link = Ws(random.choice(sockets)); link.attempt = old.attempt + 1 if old else 1; link.last = None
        link.send(type="logon", key=keys[1], client=7, attempt=link.attempt, take_over=not old, cancel_on_disconnect=True, heartbeat_ms=1000); return link
    def engine(a, connect):
        link, n = connect(None), 0
        while not done.wait(.2):
            while not link.inbox.empty():
                m = link.inbox.get() or {}
                if m.get(150) == "0": sure[a].add(m[11])
                if m.get("type") == "accepted": sure[a].add(m["client_order_id"])
                if m.get("type") == "logged_on": link.last = m["last_request"]
            try:
                n += 1
                if a == 1 and link.logged_on: link.send("0") if quiet.is_set() else link.send("D", order(f"o{n}", 1, 10, 1))
                if a == 2 and link.last is not None:
                    if quiet.is_set(): link.send(type="heartbeat")
                    else: link.last += 1; link.send(type="new", request=link.last, symbol="I1", side="buy", price="10", quantity="1", client_order_id=f"o{n}")
                if time.time() - link.heard > (2.4 if link.logged_on else 10): link.socket.shutdown(2); link.open = False
            except OSError: link.open = False
            if not link.open: time.sleep(.5); link = connect(link); links.append(a)
    leader = leader_of(c, "oms-1"); watch = [c.key("watch", a) for a in (1, 2)]
    for a, connect in (1, fix), (2, ws): threading.Thread(target=engine, args=(a, connect), daemon=True).start()
    def pause(names, seconds):
        pids = [pid_of(c, x) for x in names]; [os.kill(p, signal.SIGSTOP) for p in pids]; time.sleep(seconds); [os.kill(p, signal.SIGCONT) for p in pids]; time.sleep(4)
    time.sleep(3)
    if not CONTROL:
        pause(gateways, 3); pause(["oms-1-a", "oms-1-b"], 2.2); pause(["oms-1-b", "oms-1-c"], 6); os.kill(pid_of(c, leader_of(c, "oms-1")), signal.SIGKILL)
    time.sleep(7); quiet.set(); time.sleep(2); wrong = []
    for a in 1, 2:
        w = Ws(sockets[0], key=watch[a - 1]); w.send(type="get_orders"); ids = [o["client_order_id"] for o in w.expect(lambda m: m["type"] == "orders")["orders"]]
        print(a, "confirmed", len(sure[a]), "open", len(ids), "returns", links.count(a))
        if not sure[a]: raise Unstaged("no order was confirmed")
        if sure[a] - set(ids) or len(ids) != len(set(ids)): wrong.append(f"account {a} lacks {len(sure[a] - set(ids))} orders")
    done.set(); return "; ".join(wrong)
main(stage)
