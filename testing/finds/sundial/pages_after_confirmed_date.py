#!/usr/bin/env python3
# sundial-3. A back office follows an account's fills and transfers with `next`. The hosts reboot onto clocks a day ahead, others trade, and set-time is run on those clocks.
# They are then mended, and set-time is run again. The account's later fill and deposit must come, or the call must fail with an error that is not final.
# --control: set-time is not run on the wrong clocks. own=1 lets the account itself trade meanwhile.
from kit import *
def body(c):
    c.step(0); c.up(); c("add-api"); c.fund([1, 2, 3]); cursors = {path: f"from={c.now() - 60000}" for path in ("fills", "transfers")}; got = {path: [] for path in cursors}
    def trade(a, b):
        seller, buyer = c.ws(a), c.ws(b); seller.order("I1", "sell", 100, 1); buyer.order("I1", "buy", 100, 1); id = buyer.until("fill")["trade_id"]; seller.close(); buyer.close(); return id
    def follow():
        time.sleep(1.5); codes = []
        for path in cursors:
            for _ in range(10):
                code, page = c.api(f"{path}?{cursors[path]}", c.key(1))
                if code == 200: got[path] += [item.get("trade_id") or item["id"] for item in page[path]]; cursors[path] = "after=" + page["next"]
                if code == 400 or (code == 200 and not page["more"]): break
                time.sleep(.3)
            say(path, code, page.get("error") or {k: page[k] for k in ("next", "more")}, got[path]); codes.append(code)
        return codes
    trade(1, 2); c("await api-1"); follow()
    c.reboot(DAY); c("await api-1"); trade(1 if "own" in OPT else 3, 2)
    if not CONTROL: c("set-time", show=True)
    follow(); c.step(0); c("set-time", show=True); fill = trade(1, 2); c("deposit --account 1 --asset 0 --amount 5 --id wire-7"); follow(); codes = follow()
    lacks = [id for id, path, code in zip((fill, "wire-7"), cursors, codes) if code in (200, 400) and id not in got[path]]
    return bool(lacks), f"the last pages had the statuses {codes}, and never brought {lacks}; alarms {c.alarms()}"
stage(body)
