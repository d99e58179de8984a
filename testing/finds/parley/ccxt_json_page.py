#!/usr/bin/env python3
"""A proxy answers one lookup with status 200 and its own JSON, {"status": "maintenance"}. The CCXT adapter must not take that for the order. --control forwards the call."""
from hearsaykit import *
def stage(c):
    c.up("--feeds", 0); c.add_api(); s = c.shared(1, 0); id = s.place("buy", 100, 5)
    proxy(c, lambda path, forward: None if CONTROL or not path.startswith("/v1/order?") else (200, '{"status": "maintenance"}'))
    try: print("python:", with_client(c, s, f"trader = Trader(URL, KEY, patience=0)\ntry: print(json.dumps(trader.order({id!r}).status))\nexcept KestrelError as e: print(json.dumps(str(e)))"))
    except Unstaged as failure: print("python:", failure)
    got = with_ccxt(c, s, f"return await tried(() => venue.fetchOrder('{id}'))"); print(got)
    if "value" in got and got["value"].get("id") != id: return f"fetchOrder returned the proxy's page as an order, with status {got['value'].get('status')}"
main(stage)
