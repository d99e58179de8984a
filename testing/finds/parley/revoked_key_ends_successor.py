#!/usr/bin/env python3
"""A bot with the next key has cancel-on-disconnect and a resting order. Its old copy tries to log on at another gateway with the revoked key, and the same `client` and `attempt`.
The order must stay, and the session must go on. --control gives the old copy another `client`."""
from kit import *
def stage(c):
    c.up("--feeds", 0, gateways=2); c.fund(1, 0); old, new = c.key("trade", 1), c.key("trade", 1, "--serial", 2); port, other = c.ports("websocket")
    c("revoke", "trade", 1, "--serial", 1); time.sleep(1)
    good = Ws(port, key=new, client=7, attempt=1, take_over=True, cancel_on_disconnect=True); good.order("buy", 100, 5); time.sleep(1)
    bad = Ws(other); bad.send(type="logon", key=old, client=8 if CONTROL else 7, attempt=1); print("revoked:", bad.drain(1))
    heard = good.drain(7); left = open_orders(c, 1); print("successor:", heard, "connected:", good.open)
    try: print("its next order:", good.order("buy", 99, 5))
    except (Unstaged, OSError) as failure: print("its next order:", failure)
    if not left or not good.open: return f"the revoked key's refused logon left its successor {len(left)} orders; connected: {good.open}"
main(stage)
