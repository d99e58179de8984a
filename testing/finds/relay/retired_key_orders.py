#!/usr/bin/env python3
"""relay-2. FIX sessions stream IOC orders, with a ClOrdID and an Account too long for a memo, so that each is stored before it is submitted.
 The operator retires the secret of their keys, which ends them.
Each firm then logs on with its key of the new secret and its old sequence numbers. It sends no order, and fills every gap.
Right: what was stored under the old key is rejected as `not entered`. Wrong: it is entered now.
--control: the old key is revoked instead, and the firm logs on with serial 2."""
from kit import *

def stage(c):
    small(c, "--instruments", 2, "--accounts", 10, "--gateways", 1, "--replicas", 1, "--feeds", 0, heap=512); port = c.ports("fix")[0]; accounts = 1, 2
    old = {a: c.key("trade", a) for a in accounts}; [c.fund(a, 0) for a in accounts]; c("limits", "--orders-per-second", 1000000, "--open-orders", 100000)
    def rotate(*words): subprocess.run([KESTREL, "rotate", "secret", *words, "--dir", c.dir], check=True)
    def last_request(a): return int(next(r for r in c.rows("accounts") if r["account"] == str(a))["last_request"])
    if not CONTROL: rotate("add"); rotate("use")
    def stream(firm):
        try:
            while True: firm.send("D", {**order(f"o{firm.sent}".ljust(64, "x"), 1, 10, 1), 59: 3, 1: "\xe9" * 64}); time.sleep(.0005)
        except OSError: pass
    firms = {}
    for a in accounts:
        firms[a] = Fix(port, old[a], {141: "Y", 8014: 0}); firms[a].expect(lambda m: m[35] == "A"); threading.Thread(target=stream, args=(firms[a],), daemon=True).start()
    time.sleep(1)
    if CONTROL: [c("revoke", "trade", a, "--serial", 1) for a in accounts]
    else: rotate("retire", "--scope", "trade")
    until(lambda: not any(f.open for f in firms.values()), 20, "the sessions' end"); entered = rejected = 0; time.sleep(2)
    for a in accounts:
        before = last_request(a); again = Fix(port, c.key("trade", a, "--serial", 2 if CONTROL else 1), {}, sent=firms[a].sent); again.expect(lambda m: m[35] == "A")
        again.send("2", {7: 1, 16: 0}); got = again.drain(3); late, refused = last_request(a) - before, len({m[11] for m in got if "another key" in m.get(58, "")}); entered += late; rejected += refused
        print(f"account {a}: {before} requests before, {late} more after the new key's logon, and {refused} rejected as sent with another key", flush=True)
    if not entered + rejected: raise Unstaged("no request was stored and left unsubmitted")
    return entered and f"WRONG: {entered} orders that were sent with a retired key were entered seconds after the retirement had succeeded"
main(stage)
