#!/usr/bin/env python3
"""A bot's key is revoked. Its old copy still has that key, and the same `client` and `attempt` as the new copy, which has the next key.
Both log on at the same moment at two gateways, with no fault. The revoked key must get nothing. --control gives the old copy another `client`."""
from kit import *
def stage(c):
    c.up("--feeds", 0, gateways=2); c.fund(1, 0); old, new = c.key("trade", 1), c.key("trade", 1, "--serial", 2); port, other = c.ports("websocket")
    c("revoke", "trade", 1, "--serial", 1); time.sleep(1)
    def logon(link, key, client): link.send(type="logon", key=key, client=client, attempt=1, take_over=True, heartbeat_ms=300000)
    alone = Ws(port); logon(alone, old, 3)
    if alone.expect(lambda m: True).get("cause") != "revoked_key": raise Unstaged("the key was not revoked")
    for client in range(10, 70):
        good, bad = Ws(port), Ws(other); logon(good, new, client); logon(bad, old, client + 100 * CONTROL)
        first = bad.expect(lambda m: True); print(client, "revoked:", first, "successor:", good.drain(.15), flush=True)
        if first["type"] != "logged_on": continue
        time.sleep(2); bad.last = first["last_request"]
        try: answer = bad.order("buy", 100, 5)
        except (Unstaged, OSError) as failure: print("logged on, but then:", failure); continue
        bad.send(type="get_balances"); print(answer, bad.drain(), open_orders(c, 1))
        if answer["type"] == "accepted": return f"the revoked key logged on at try {client - 9}, and two seconds later its order was accepted"
main(stage)
