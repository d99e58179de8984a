#!/usr/bin/env python3
# anvil-2. A registered consumer has read nothing. A restore proves that nothing is lost. Later the bus loses its disk, and is rebuilt
# as backup.md says. The senders must still have what the consumer has not committed (B-11), and refill the bus (B-8).
# With the word "files", a new backup is restored with --bus-lost instead, and the CSV files must have those messages (BAK-1, BAK-12).
# --control: the cluster is only stopped and started.
from kit import *

def body(c):
    c.up(); c("add-api", "register-consumer --stream results-1 risk", "register-consumer --stream trades-1 risk"); c.fund([1], [0]); c.fund([2], [1])
    trades(c, 5); c.posted("trades-1"); c("stop gateway-1", f"backup --to {c.work}/backup", "down")
    if not CONTROL: say(c(f"restore --from {c.work}/backup").splitlines()[0])
    c("up"); x = c.stream("results-1"); say("results-1:", {k: v for k, v in x.items() if k.endswith("_id") or k == "consumers"})
    if "files" in sys.argv:
        c(f"backup --to {c.work}/later", "down"); c.erase("bus-1-a"); c(f"restore --from {c.work}/later --bus-lost --accept-data-loss", show=True)
        saved = {name: sum(len(list(csv.DictReader(open(path)))) for path in glob.glob(f"{c.dir}/**/{name}*.csv", recursive=True)) for name in ("results-1", "trades-1")}
        return min(saved.values()) < 5, f"of the 5 messages that the consumer has not read, the files have {saved}"
    c.kill("bus-1-a"); c.erase("bus-1-a"); c("format bus-1-a", "start bus-1-a"); c.leader("bus-1"); c.run("repair-bus", show=True); got = {}
    for stream in "results-1", "trades-1":
        code, page = wait("a page", lambda: (a := call(c, f"/v1/messages?stream={stream}", c.key("risk", "read")))[0] in (409, 410) and a or a[1].get("messages") and a)
        got[stream] = len(page["messages"]) if code == 200 else f"{code} {page['code']}"
    return any(n != 5 for n in got.values()), f"the senders had trimmed through {x['trimmed_id']} with the consumer at 0; of 5 messages it gets {got}"
stage(body)
