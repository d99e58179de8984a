#!/usr/bin/env python3
# salvage-2. A venue of 0.7.0 with a standby site loses the site that serves. This release promotes the other, whose nodes are all new. The lost
# site's keeper holds rules 8 back. `book --at` and `requests --results --to` must answer, as they do in 0.7.0.
# `upgrade`: no site; a rolling upgrade that has yet to reach the gateway. --control: this release has made the venue.
from kit import *
def body(c):
    if not CONTROL: c.exe = os.environ.get("OLD_070", "../old070") + "/kestrel"
    rolling = "upgrade" in sys.argv; c.up("" if rolling else "--standby"); c.fund([1], [0])
    if rolling: c.exe = NEW; c("restart ledger-1")
    else:
        wait("the standby", lambda: (s := c.status()["standby"])["promotable"] and s["lag_ms"] < 1000, 60)
        c("down"); c.exe = NEW; c("promote standby --accept-data-loss --old-site-is-stopped", "resume")
    login(c, 1).order("I1", "buy", 50, 3); time.sleep(.5); at = now(); time.sleep(3)
    done = [c.run(line, show=True) for line in (f"book I1 --at {at}", f"requests --account 1 --results --to {at}")]; c.run("rules oms-1", show=True)
    return any(p.returncode == 1 for p in done), f"they exit with {[p.returncode for p in done]}: {done[0].text}"
stage(body)
