"""A survey. record_bytes is tiny, so transfer IDs move to the filter all the time. Senders race and repeat IDs across two groups and two APIs, while leaders and whole groups are killed.
Each ID must be paid at most once, and each 200 exactly once. --control: no faults."""
from kit import *
from collections import Counter, defaultdict
def main(c, control):
    c.run("capacity", "--table", "record_bytes", "--rows", os.environ.get("BYTES", 65536)); ids = []; said = defaultdict(list); over = []
    def send(i, a):
        for _ in range(40):
            code, r = c.http("transfers", dict(id=i, account=a, asset="#0", amount="1"), api=random.choice(("api-1", "api-2")), key=key, timeout=20); said[i].append((a, code, r))
            if code not in (0, 429, 500, 503, 504): return
            time.sleep(.3)
    def work(w):
        while not over:
            if ids and random.random() < .5: i, a = random.choice(ids[-random.choice((2, 200, 10 ** 9)):]); send(i, a if random.random() < .5 else random.randint(1, 4))
            else: i = new_id() if random.random() < .3 else f"t{random.getrandbits(60)}"; a = random.randint(1, 4); ids.append((i, a)); send(i, a)
    key = c.key("office", "admin"); ts = [threading.Thread(target=work, args=(w,), daemon=True) for w in range(4)]; [t.start() for t in ts]; end = now() + int(os.environ.get("SECONDS_", 130))
    while now() < end:
        time.sleep(12)
        if control: continue
        g = random.choice(("oms-1", "oms-2")); who = random.choice(([c.leader(g)], [c.leader(g)], c.members(g))); c.kill(who); par(c.start, who); [c.ready(n) for n in who]; print("killed", who, len(ids), flush=True)
    over.append(1); [t.join(60) for t in ts]; time.sleep(3)
    print(len(ids), Counter((code, r.get("repeated"), re.sub(r"t\d{8,}|[0-9a-f-]{36}|\d+", "N", r.get("error", ""))[:110]) for v in said.values() for _, code, r in v).most_common(14))
    for i, v in said.items():
        if len({a for a, code, _ in v if code == 200}) > 1 or sum(code == 200 and r.get("repeated") is False for _, code, r in v) > 1: return f"{i} was paid twice: {v}"
    for a in range(1, 5):
        least = sum(any(x == a and code == 200 for x, code, _ in v) for v in said.values())
        doubt = sum(any(x == a and code in (0, 500, 503, 504) for x, code, _ in v) and all(code != 200 for _, code, _ in v) for v in said.values())
        r = c.http("balances", key=c.key(a, "watch"))[1]; has = int(r["balances"][0]["available"]); print(a, least, doubt, has)
        if not least <= has <= least + doubt: return f"account {a} has {has}, and was confirmed {least}, with {doubt} in doubt"
    print(c.run("capacity")); c.run("verify")
stage(main, ["--feeds", 0, "--gateways", 1, "--oms-groups", 2], {"heap_mib": 256}, apis=2)
