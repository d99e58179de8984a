#!/usr/bin/env python3
# anvil-4. Order management is admitted by force, with nothing lost, and a trader resumes and trades on. Later that happens again.
# The trader has no more reports than the survivor, so it must continue where it was (BAK-32), and get the fill that it missed.
# --control: there is no first admission.
from kit import *
import itertools; TRIES = itertools.count(2)  # The trader names its client.

def force(c):
    c.posted("changes-1"); time.sleep(2); survivor = c.follower("oms-1"); members = c.members("oms-1"); c.kill(*members)
    c.erase(*[name for name in members if name != survivor]); c.start(*members)
    said = c(f"force-admission {survivor} --accept-data-loss"); c.leader("oms-1")
    if "WILL BE LOST" in said: raise Unstaged(said)
    wait("the group to be whole", lambda: all(n["role"] in ("leader", "follower") for n in c.nodes("oms-1")), 60)

def resume(c, old):
    held = max(m["report"] for m in old.all if "report" in m); new = c.ws(1, last_report=held, client=7, attempt=next(TRIES)); new.drain(2); new.all += [{"type": "held", "report": held}]
    return new

def body(c):
    c.up(replicas=3); c.fund([1], [0]); c.fund([2], [1]); a = c.ws(1, client=7, attempt=1); a.order("I1", "buy", 90, 1); a.close()
    if not CONTROL: force(c)
    a = resume(c, a); say(a.all)
    if any(m["type"] == "reports_lost" for m in a.all): raise Unstaged("the first resumption lost reports")
    a.order("I1", "buy", 100, 5); a.close(); b = c.ws(2); b.order("I1", "sell", 100, 5); b.until("fill"); b.close()
    force(c); a = resume(c, a); say(a.all); kinds = [m["type"] for m in a.all[:-1]]
    return "reports_lost" in kinds or "fill" not in kinds, f"the trader that resumed got {kinds}"
stage(body)
