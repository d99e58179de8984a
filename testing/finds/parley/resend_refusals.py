#!/usr/bin/env python3
"""An order was accepted, as if its answer were lost. Something changes, and the same request is sent again. It must not get a final refusal."""
from kit import *
def stage(c):
    c.up("--feeds", 0); c.add_api(); wrong = []
    changes = dict(revoke=lambda a: c("revoke", "trade", a, "--serial", 1), mode=lambda a: c("account-mode", "--account", a, "numbered"), tick=lambda a: c("change-tick", "--instrument", 1, "--tick", 7))
    for a, (name, change) in enumerate(changes.items(), 1):
        s = c.shared(a, 0); body = dict(client_order_id=s.new_id(), symbol="I1", side="buy", price="100", quantity="5"); assert s.ask("orders", body)["http"] == 200
        change(a); time.sleep(2.5); again = s.ask("orders", body); print(name, again, s.order(body["client_order_id"]), flush=True)
        if again.get("final"): wrong.append(name)
    return "; ".join(wrong)
main(stage)
