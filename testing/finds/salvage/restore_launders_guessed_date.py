#!/usr/bin/env python3
# salvage-1. One machine reboots with a clock that is two days fast, and the operator restores. BAK-30, CORE-25: `date_guessed` is raised, and no day
# closes until set-time. The clock is then corrected, and a deposit is made. The day's statement must not have been final without it.
# `far`: the clock is ten years fast, and the ledger must keep today's requests (as dial-2).
# `ran`: the venue is up under the guess for a moment, and order management's disk is lost, so the restore runs nothing: as on separate hosts.
# --control: no restore, only `up`.
from kit import *
import datetime
def body(c):
    c.up(); c.fund([1], [0]); c.fund([2], [1]); trades(c, 1); time.sleep(1); far = "far" in sys.argv
    c("stop gateway-1", f"backup --to {c.work}/b"); today = datetime.datetime.now(datetime.timezone.utc).date()
    before = c.rows("requests --account 1"); c("down"); c.reboot(); c.shift(86400 * (3650 if far else 2))
    if "ran" in sys.argv: c("up"); c.fund([3], [0]); time.sleep(1); c("down"); CONTROL or c.erase("oms-1-a")
    if not CONTROL: say(c(f"restore --from {c.work}/b --accept-data-loss").splitlines()[0])
    c("up"); time.sleep(3); raised = "long outage" in c.run("status").text
    if far:
        c("resume"); trades(c, 1); time.sleep(2); c.run("backup --to " + c.work + "/b2"); c("restart ledger-1"); time.sleep(15); p = c.run("requests --account 1", show=True)
        kept = before[0] in list(csv.DictReader(io.StringIO(p.stdout)))
        return not raised or not kept, f"date_guessed raised: {raised}; today's request is still in the record: {kept}"
    day = c.run(f"statement --date {today}"); c("down"); c.reboot(); c.shift(0); c("up", "set-time", "deposit --account 1 --asset 0 --amount 7 --id later"); time.sleep(1)
    after = c.run(f"statement --date {today}")
    return not raised or not day.returncode, f"date_guessed raised: {raised}; the statement of the unfinished day exits with {day.returncode}; on the right clock it exits with {after.returncode}, and has today's later deposit: {'later' in after.stdout}"
stage(body)
