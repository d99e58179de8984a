#!/usr/bin/env python3
# sundial-2. A venue runs on clocks that are 15 minutes fast. A day ends and is printed. A group is added. The clocks are mended and
# set-time is run, which puts the date back into that day. An account of the new group gets a deposit. The closed day must stay as it was printed.
# --control: the group is added before the day ends.
from kit import *
def body(c):
    c.step(900); c.up(); c("deposit --account 1 --asset 0 --amount 100 --id before")
    add = lambda: c("add-group oms", "add-accounts --from 11 --to 20 --oms-group 2")
    if CONTROL: add()
    time.sleep(1.5); day = "statement " + day_ending(c.now()); time.sleep(1); first = c(day, show=True)
    if not CONTROL: add()
    c("deposit --account 11 --asset 0 --amount 20 --id next-day")
    c.step(0); c("set-time", show=True); c("deposit --account 11 --asset 0 --amount 7 --id after", "deposit --account 1 --asset 0 --amount 3 --id after1")
    c.step(960); c("set-time", show=True)  # In place of waiting 16 minutes.
    second = c.run(day, show=True)
    return not second.returncode and second.stdout != first, f"the closed day had {len(first.splitlines()) - 1} rows, and now has {len(second.stdout.splitlines()) - 1}; exit {second.returncode}"
stage(body)
