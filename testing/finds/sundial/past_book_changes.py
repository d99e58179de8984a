#!/usr/bin/env python3
# sundial-1. A past book is printed under right clocks. The clocks then step back an hour and set-time is run; they are mended and it is run again.
# Nobody trades meanwhile. The same past book must be the same, or be refused. --control: the clocks do not step.
from kit import *
def body(c):
    c.step(0); c.up(); c.fund([1], assets=(0,)); w = c.ws(1)
    first = w.order("I1", "buy", 10, 1); time.sleep(1.5); at = c.now(); time.sleep(1.5)
    w.req("cancel", symbol="I1", target=first["request"]); w.until("cancelled"); w.order("I1", "buy", 20, 7); time.sleep(1)
    before = c(f"book I1 --at {at}", show=True)
    c.step(0 if CONTROL else -3600); c("set-time", show=True); c.step(0); c("set-time", show=True); w.order("I2", "buy", 5, 1); time.sleep(1)
    p = c.run(f"book I1 --at {at}", show=True)
    return p.returncode == 0 and p.stdout != before, f"the book at {iso(at)} was {before.split()[1:]}, and is now {p.stdout.split()[1:]} with exit {p.returncode}"
stage(body)
