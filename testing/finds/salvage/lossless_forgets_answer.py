#!/usr/bin/env python3
# Not a case. After a backup, a shared account gets one final answer that enters no order. The restore must not claim that nothing is lost.
from kit import *
import uuid, random
def new_id(): return str(uuid.UUID(int=now() << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))
def body(c):
    c.up(); c("add-api"); admin, key = c.key("office", "admin"), c.key(1); out = []
    say(call(c, "/v1/account-mode", admin, dict(account=1, mode="shared"))); c.fund([1], [0], 100)
    for n, (path, more) in enumerate([("orders", dict(symbol="I1", side="buy", price="100", quantity="50")), ("cancel", dict(target=new_id())), ("cancel-all", {})]):
        c(f"backup --to {c.work}/b{n}"); b = dict(more, client_order_id=new_id())
        if path == "cancel": b["target"] = new_id()
        say(path, call(c, "/v1/" + path, key, b)); c("down"); p = c.run(f"restore --from {c.work}/b{n}", show=True); c("up")
        if not p.returncode: out.append(path)
    return bool(out), f"lossless after {out}"
stage(body)
