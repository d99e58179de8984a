#!/usr/bin/env python3
# admission-1. Order management's leader is cut off with two refusals that were never committed. The others elect, and in a bus outage a trader gets a fill from an account of oms-2.
# They lose their disks, and the former leader is forced. The trader resumes with no more reports than the survivor has, but other ones.
# Right: it has the fill once, or is told that reports were lost. --control: the leader has no uncommitted refusals.
from kit import *

def body(c):
    c.up("--oms-groups 2", replicas=3); c.edit(r"(?m)^#? ?election_timeout_ms = .*", "election_timeout_ms = 3000"); c("down"); c("up")
    c.fund([1], [0]); c.fund([2], [1]); c.posted("changes-1")
    a = c.ws(1, client=7, attempt=1); a.order("I1", "buy", 100, 5); time.sleep(1)
    head = c.leader("oms-1")["name"]; others = [n for n in c.members("oms-1") if n != head]; bus = c.members("bus-1"); gateways = c.members("gateway")
    c.kill(*bus); c.signal(signal.SIGSTOP, *others)
    for _ in range(0 if CONTROL else 2): a.new("I1", "buy", 10**8, 10**4)
    time.sleep(0.5); c.kill(*others, head, *gateways); c.start(*others, *gateways); c.leader("oms-1")
    def resume(attempt, held): return wait("a logon", lambda: (t := c.ws(1, client=7, attempt=attempt, last_report=held)).hello.get("type") == "logged_on" and t)
    time.sleep(2); a = resume(2, 1); b = c.ws(2); b.order("I1", "sell", 100, 5); fill = a.until("fill"); say(a.all)
    if fill["report"] != 2: raise Unstaged("the refusals were committed")
    a.close(); b.close(); wait("the record", lambda: ",fill," in c.run("requests --account 1 --results").stdout)
    c.kill(*others); c.erase(*others); c.start(head, *others, *bus); c.leader("bus-1"); time.sleep(3)
    forced = c.run(f"force-admission {head} --accept-data-loss", show=True)
    if forced.returncode: return False, "refused"
    c.leader("oms-1"); time.sleep(3); a = resume(3, 2); a.drain(3); say(a.all); kinds = [m["type"] for m in a.all]
    return "fill" in kinds and "reports_lost" not in kinds, f"the trader that had the fill then got {kinds}"
stage(body)
