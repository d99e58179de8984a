#!/usr/bin/env python3
# The venue reboots two days fast and takes an order. The clock is corrected, `set-time` is run, and a backup is taken. Order management's disk
# is then lost, and the backup is restored on the right clock. The date must be today's. --control: an order follows set-time.
from kit import *
def body(c):
    c.up(); c.fund([1], [0]); c.fund([2], [1]); c("down"); c.reboot(); c.shift(2 * 86400); c("up")
    w = login(c, 1); w.order("I1", "buy", 50, 1); w.close(); time.sleep(1); c("down"); c.shift(0); c("up"); c("set-time", show=True); time.sleep(2)
    if CONTROL: w = login(c, 1); w.order("I1", "buy", 51, 1); w.close(); time.sleep(1)
    c(f"backup --to {c.work}/b", "down"); c.erase("oms-1-a"); c(f"restore --from {c.work}/b --accept-data-loss", show=True); c("up", "resume")
    fill = trades(c, 1, 100)[0]; print(fill); print(*[l for l in c.run("status").text.splitlines() if "ALARM" in l])
    ahead = (int(fill["time_ms"]) - now()) // 1000
    return ahead > 60, f"the first trade after the restore is dated {ahead} s ahead"
stage(body)
