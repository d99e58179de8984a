#!/usr/bin/env python3
# Not a case. fuzz.py SEED [kafka] [pg] [groups] [site] [old] [three] [STEP[:BACKUP]]...: random backups and recoveries, with a model of the balances, trades, keys and a consumer.
from kit import *
import random, copy
random.seed(sys.argv[1]); M = set(sys.argv[2:]); BAD = []
def bad(*w): BAD.append(w); say("BAD", *w)

def body(c):
    k = kafka(c) if "kafka" in M else None; G = 2 if "groups" in M else 1
    if "old" in M: c.exe = c.old("060")
    c.up((f"--kafka {k.servers}" if k else f"--bus-groups {G}") + f" --oms-groups {G} --matching-groups {G}", accounts=60, replicas=3 if "three" in M else 1); c("add-api")
    if "pg" in M:
        url = postgres(c, PORT + 190); c("stop ledger-1"); c.edit(r'(name = "ledger-1"\n)', rf'\1jdbc_url = "{url}"\n'); c("start ledger-1")
    c.edit(r"api_calls_per_second = \d+", "api_calls_per_second = 5000")
    if "site" in M: c("down", "add-site standby", "up")
    admin, risk = c.key("operator", "admin"), c.key("risk", "read"); streams = [f"trades-{g + 1}" for g in range(G)]
    for s in streams: c(f"register-consumer --stream {s} risk" + " --java-client" * bool(k))
    st = {"bal": {}, "trades": []}; ever, seen, place, revoked, backups, price = set(), {}, {}, [], [], [100]
    def ok(path, key=admin, body=None, seconds=25):
        end = time.time() + seconds
        while (a := call(c, path, key, body))[0] != 200:
            if time.time() > end or a[0] in (400, 404): bad(path, a); return None
            time.sleep(.5)
        return a[1]
    def add(a, x, n): st["bal"][a, x] = st["bal"].get((a, x), 0) + n
    def transfer(a, x, n):
        if ok("/v1/transfers", admin, {"id": os.urandom(6).hex(), "account": a, "asset": f"#{x}", "amount": str(n)}, 60): add(a, x, n)
    for a in 1, 2:
        for x in 0, 1, 2: transfer(a, x, 10**6)
    def act(only_trades=False):
        for _ in range(random.randint(only_trades, 3)):
            if only_trades or random.random() < .7:
                price[0] += 1; b = random.choice((1, 2)); i = random.choice((1, 2))
                for f in trades(c, 2, price[0], b, 3 - b, f"I{i}"):
                    st["trades"].append((f["trade_id"], i)); ever.add(f["trade_id"]); add(b, 0, -price[0]); add(3 - b, 0, price[0]); add(b, i, 1); add(3 - b, i, -1)
            elif random.random() < .6: transfer(random.choice((1, 2)), 0, random.choice((-77, 55)))
            else: revoked.append(10 + len(revoked)); c.run(f"revoke trade {revoked[-1]} --serial 1")
    def consume(commit):
        for s in streams:
            for _ in range(12):
                code, p = call(c, f"/v1/messages?stream={s}&wait_ms=3000" + (f"&after={place[s]}" if s in place else ""), risk)
                if code == 200:
                    place[s] = p["next"]
                    for m in p["messages"]:
                        if seen.setdefault((s, m["id"]), m["trade_id"]) != m["trade_id"]: bad("two contents", s, m)
                    if not p["messages"]: break
                elif code in (409, 410):
                    say("consumer", s, p); k and s in place and call(c, "/v1/commit", risk, {"next": place[s]}); c.run(f"skip-consumer --stream {s} risk", show=True); place.pop(s, None)
                else: say("consumer", s, code, p); time.sleep(1)
            else: bad("the consumer is stuck", s)
            if commit and s in place and (a := call(c, "/v1/commit", risk, {"next": place[s]}))[0] != 200: bad("commit", a)
        got = set(seen.values())
        for path in glob.glob(c.dir + "/**/trades-*.csv", recursive=True): got |= {r["trade_id"].lstrip("'") for r in csv.DictReader(open(path))}
        if ever - got: bad("neither read nor saved", sorted(ever - got), "of which kept", [t for t, _ in st["trades"] if t in ever - got]); ever.intersection_update(got)
    def check():
        if (b := {x: n for x, n in c.balances().items() if n}) != st["bal"]: bad("balances", b, st["bal"]); st["bal"] = b
        for r in revoked[-4:]:
            w = login(c, r); w.close()
            if w.hello.get("type") == "logged_on": bad("revived", r)
        if (p := c.run("verify")).returncode: bad("verify", p.text[-700:])
        p = c.run("statement"); rows = list(csv.DictReader(io.StringIO(p.stdout)))
        if p.returncode: bad("statement", p.text[-500:])
        elif (b := {(int(r["account"]), int(r["asset"])): int(r["balance_units"]) for r in rows if r["kind"] == "closing"}) != st["bal"]: bad("closing", b, st["bal"], p.stderr)
        if not p.returncode and (lack := {t for t, _ in st["trades"]} - {r["reference"].lstrip("'") for r in rows}): bad("the statement lacks", lack)
        time.sleep(1)
        for i in 1, 2:
            if (p := ok(f"/v1/trades?symbol=I{i}&limit=200", None)) and sorted(t["trade_id"] for t in p["trades"]) != sorted(t for t, j in st["trades"] if j == i): bad("/v1/trades", i, [t["trade_id"] for t in p["trades"]], st["trades"])
        if (p := ok("/v1/fills?account=1&from=%d" % (began - 1000))) and (lack := {t for t, _ in st["trades"]} - {f["trade_id"] for f in p["fills"]}): bad("/v1/fills lacks", lack, p["more"])
    def backup():
        if (p := c.run(f"backup --to {(to := c.work + '/b' + os.urandom(3).hex())}")).returncode: bad("backup", p.text)
        else: backups.append((to, copy.deepcopy(st))); say("backup", len(backups) - 1, len(st["trades"]), "trades")
    began = now(); act(); backup(); site = "primary"; end = time.time() + int(os.environ.get("SECONDS_", 600))
    def current(): return wait("the standby", lambda: (s := c.status()["standby"])["promotable"] and s["lag_ms"] < 1000 and not s.get("note"), 60)
    if "old" in M:
        act(); act(); c.exe = NEW; c("restart gateway-1 " + " ".join(c.members("ledger")) + " api-1" + " keeper-standby" * ("site" in M))
    first = [op.split(":") for op in sys.argv[2:] if op.split(":")[0] in ("promote", "switch", "lossy", "lossless", "buslost", "ledgerlost", "force", "twice")]
    while time.time() < end and (first or "only" not in M):
        act()
        if random.random() < .7 or len(backups) < 2: act(True); backup(); act(True)
        op = random.choice(["lossless", "lossy", "lossy", "buslost", "ledgerlost"] + ["promote", "switch"] * 2 * ("site" in M)); other = "standby" if site == "primary" else "primary"
        op, *which = first.pop(0) if first else [op]
        if "site" in M: current()
        if op == "switch": say(op); c(f"switchover --to {other}"); site = other
        elif op == "force":
            group = which[0]; say(op, group); time.sleep(1); a = c.follower(group); c.kill(a); kept = copy.deepcopy(st)
            if group.startswith("bus"): act(True); consume(True); time.sleep(7); act(True)
            else:
                transfer(1, 0, -13); revoked.append(10 + len(revoked)); c.run(f"revoke trade {revoked[-1]} --serial 1"); time.sleep(1)
                if group.startswith("oms"): st = kept
            lost = [name for name in c.members(group) if name != a]; c.kill(*lost); c.erase(*lost); c.start(a, *lost); c(f"force-admission {a} --accept-data-loss"); c.leader(group); time.sleep(3)
            if (p := c.run("repair-bus")).returncode: bad("repair-bus", p.text)
        elif op == "promote":
            say(op); time.sleep(1.5); c(f"stop keeper-{other}"); kept = copy.deepcopy(st); act(True); backup(); st = kept; ever.intersection_update(set(seen.values()) | {t for t, _ in st["trades"]}); c("down", f"promote {other} --accept-data-loss --old-site-is-stopped", "up"); site = other
        else:
            if op == "lossless": backup()
            n = len(backups) - 1 if op == "lossless" or random.random() < .4 else random.randrange(len(backups)); n = int(which[0]) if which else n; say(op, "from", n); time.sleep(1); c("down")
            if op == "buslost" and k: k.kill(1); shutil.rmtree(k.work + "/disk-1"); k.start(1); k.ready()
            if op == "ledgerlost":
                n = len(backups) - 1
                if "pg" in M and site == "primary": c.sql("DROP DATABASE settlement"); c.sql("CREATE DATABASE settlement OWNER kestrel")
                c.erase("ledger-1" if site == "primary" else "ledger-standby-1")
            if op == "twice": c(f"restore --from {backups[0][0]} --accept-data-loss")
            p = c.run(f"restore --from {backups[n][0]} --accept-data-loss" + " --bus-lost" * (op == "buslost"))
            if p.returncode: raise Unstaged(p.text)
            say("lossless" if "lacks nothing" in p.text else "lossy"); st = copy.deepcopy(backups[n][1])
            if (p := c.run("up")).returncode: bad("up", p.text[-900:])
            if op == "buslost" and (p := c.run(f"repair-bus --consumers-from {backups[n][0]}")).returncode: bad("repair-bus", p.text)
        c("resume")
        if k and random.random() < .5: c.run("confirm-consumers")
        act(); check()
        if random.random() < .6: consume(random.random() < .6)
    return bool(BAD), f"{len(BAD)} complaints"
stage(body)
