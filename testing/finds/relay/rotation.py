#!/usr/bin/env python3
"""A rotation of the authority and of the secret under TLS, with live brokers, drop copies, protected traders, a Python trader and consumer and a feed's subscriber. Arguments: seconds of further faults, seed. From warden/broker_chaos.py."""
from kit import *
import random, collections
SECONDS, SEED = int(sys.argv[1]), int(sys.argv[2]); FLOOD = "flood" in sys.argv; WRONG, STATS, STOP = [], collections.Counter(), threading.Event()
def wrong(text): WRONG.append(text); print("WRONG", text, flush=True)
class Broker:
    def __init__(s, c, key, first, last, binary, seed):
        s.c, s.key, s.first, s.last, s.binary, s.r = c, key, first, last, binary, random.Random(seed)
        s.client, s.attempt, s.on, s.cursor = s.r.getrandbits(39) + 1, 0, False, ({} if binary else "start")
        s.log, s.marks, s.place = [], [], 0; s.reports = collections.defaultdict(dict); s.seen = collections.Counter()
        s.next, s.waiting, s.answers, s.open, s.lock = {}, {}, {}, collections.defaultdict(dict), threading.RLock(); s.numbered = set(); s.idle = False
        threading.Thread(target=s.run, daemon=True).start()
    def report(s, account, n, request, kind, body):
        if n != s.seen[account] + 1: wrong(f"account {account}: report {n} after {s.seen[account]}")
        s.seen[account] = n
        if n in s.reports[account]:
            STATS["replayed"] += 1
            if s.reports[account][n] != body: wrong(f"account {account}: report {n} differs: {s.reports[account][n]} {body}")
            return
        s.reports[account][n] = body; STATS["reports"] += 1
        if kind in ("accepted", "refused"):
            if (account, request) in s.numbered: wrong(f"two answers {account} {request}")
            s.numbered.add((account, request)); s.answer(account, request, kind == "accepted"); STATS[body.get("outcome", kind) if not s.binary else "binary " + kind] += 1
    def answer(s, account, request, accepted):
        if s.answers.setdefault((account, request), accepted) != accepted: wrong(f"answers differ {account} {request}")
        s.waiting.pop((account, request), None)
    def mark(s):
        if s.r.random() < .02: s.marks.append((dict(s.cursor) if s.binary else s.cursor, collections.Counter(s.seen))); del s.marks[:-3]
    def make(s):
        r = s.r; account = r.randint(s.first, s.last); s.next[account] += 1; n = s.next[account]; x = r.random(); symbol = 1 + n % 2
        target = max(1, n - 2 * r.randint(1, 8)); price, lots, buy = r.randint(96, 104), r.randint(1, 9), r.random() < .5
        if s.binary: m = numbers(*([buy << 5, account, n, symbol, price, lots] if x < .6 else [1, account, n, symbol, target] if x < .85 else [5, account, n, symbol, price, lots, target] if x < .97 else [4, account, n, 0]))
        else:
            m = dict(account=account, request=n, symbol=f"I{symbol}"); terms = dict(price=str(price), quantity=str(lots), **({"client_order_id": f"c{n}" + "x" * r.choice((0, 50))} if r.random() < .3 else {})); side = "buy" if buy else "sell"
            m.update(dict(type="new", side=side, **terms) if x < .5 else dict(type="cancel", target=target) if x < .7 else dict(type="amend", target=target, **terms) if x < .8 else dict(type="replace", side=side, target=target, **terms) if x < .9 else dict(type="reduce", target=target, quantity="1") if x < .97 else dict(type="cancel_all"))
            if m["type"] == "cancel_all" and r.random() < .5: del m["symbol"]
            if r.random() < .3: m["deadline_ms"] = int(time.time() * 1000) + r.choice((300, 5000))
        s.waiting[account, n] = m; STATS["requests"] += 1; return m
    def run(s):
        while True:
            try: s.connect()
            except (OSError, Unstaged, ValueError) as e: STATS["error " + type(e).__name__] += 1
            time.sleep(.1)
    def connect(s):
        s.attempt += 1; which = s.r.randrange(2)
        if s.marks and s.r.random() < .5: s.cursor, s.seen = s.marks[0]; s.marks = []; STATS["rewinds"] += 1
        if s.binary:
            link = Binary(gateway_ports(s.c)[which], s.key); put = lambda m: link.frame(b"\1" + m); beat = lambda: link.send(1)
            link.send(13, 1, s.client << 24 | s.attempt, int(not s.on), 1000, 0, 0, s.first, s.last, 1, len(s.cursor), *[v for g, m in s.cursor.items() for v in (g, *m)])
            inbox = queue.Queue()
            def pump():
                while (f := link.read()) is not None: inbox.put(f)
                inbox.put(None)
            threading.Thread(target=pump, daemon=True).start()
        else:
            link = Ws(s.c.ports("websocket")[which], beats=True); inbox = link.inbox; put = lambda m: link.send(**m); beat = lambda: link.send(type="heartbeat")
            link.send(type="logon", key=s.key, client=s.client, attempt=s.attempt, take_over=not s.on, cursor=s.cursor, first_account=s.first, last_account=s.last, heartbeat_ms=1000, markets=True)
        ready, heard, beaten, sent, leave = False, time.time(), time.time(), time.time(), time.time() + (s.r.uniform(30, 60) if FLOOD else s.r.uniform(1, 15))
        try:
            while time.time() < leave and time.time() - heard < 3.5:
                try: m = inbox.get(timeout=.01); heard = time.time()
                except queue.Empty: m = 0
                if m is None: return
                logged = False
                if m and s.binary:
                    f = io.BytesIO(m); tag = number(f)
                    if tag == 9:
                        STATS[f"closed {m[1]} {m[3:60]}"] += 1
                        if m[1] < 6: wrong(f"closed for good: {m}"); s.on = False
                        return
                    if tag == 15: wrong("reports lost")
                    if tag == 14:
                        number(f), number(f); s.cursor = {}; logged = True
                        for _ in range(number(f)): g = number(f); s.cursor[g] = [number(f), number(f)]
                    if tag == 12:
                        g = number(f); s.cursor[g] = [s.cursor[g][0], number(f)]
                        if f.read(1):
                            at = f.tell(); account, kind, n, request = number(f), number(f) & 15, number(f), number(f)
                            if kind == 6: s.answer(account, request, number(f) == 0); STATS["resent"] += 1
                            elif kind == 7:
                                outcome = number(f); STATS[f"misnumbered {outcome}"] += 1
                                if outcome != 11: wrong(f"misnumbered {account} {request} {outcome}")
                            else: s.report(account, n, request, {0: "accepted", 1: "refused"}.get(kind, kind), m[at:])
                        s.mark()
                elif m:
                    kind = m["type"]; logged = kind == "logged_on"
                    if kind == "closed":
                        STATS[f"closed {m['cause']} {m['detail'][:57]}"] += 1
                        if not m["retry"]:
                            s.on = False  # A retired key ends the session, so the next logon takes over.
                            if "retired" not in m["detail"]: wrong(f"closed for good: {m}")
                        return
                    if kind == "reports_lost": wrong(f"lost {m}")
                    cursor = m.pop("cursor", None)
                    if "report" in m: s.report(m["account"], m["report"], m.get("request"), kind, m)
                    elif kind == "resent": s.answer(m["account"], m["request"], m["outcome"] == "accepted"); STATS["resent"] += 1
                    elif kind == "misnumbered":
                        STATS["misnumbered " + m["outcome"]] += 1
                        if m["outcome"] != "too_old": wrong(str(m))
                    if cursor: s.cursor = cursor; s.mark()
                if logged:
                    s.on = ready = True; STATS["logons"] += 1; sent = time.time()
                    for each in list(s.waiting.values()): put(each)
                if ready and s.next and not STOP.is_set() and time.time() > sent and len(s.waiting) < (15000 if FLOOD else 3000):
                    for _ in range(s.r.choice((1, 1, 1, 5, 5, 60)) + FLOOD * (600 if s.binary else 60)): put(s.make())
                    sent = time.time() + .05
                if time.time() - beaten > .5: beat(); beaten = time.time()
        finally:
            try: link.socket.shutdown(socket.SHUT_RDWR)
            except OSError: pass
            link.socket.close()
class Copy:
    def __init__(s, c, account):
        s.c, s.key, s.last, s.got = c, c.key("watch", account), 0, {}; threading.Thread(target=s.run, daemon=True).start()
    def run(s):
        while True:
            try:
                firm = Fix(random.choice(s.c.ports("fix")), s.key, {141: "Y", 8015: s.last}); leave = time.time() + random.uniform(2, 20)
                while time.time() < leave:
                    try: m = firm.inbox.get(timeout=1)
                    except queue.Empty: continue
                    if m is None: break
                    if m[35] in "5B3" and "retired" not in m.get(58, ""): wrong(f"drop copy got {m}")
                    if m[35] == "8":
                        n = int(m[17].rsplit("-")[-1])
                        if n <= s.last: wrong(f"drop copy: {n} after {s.last}")
                        s.last = n; s.got[n] = m
                firm.socket.shutdown(socket.SHUT_RDWR)
            except OSError: pass
            time.sleep(.2)

sys.path.insert(0, "python/src"); import kestrel_client as kc
def background(work):
    def run():
        try: work()
        except Exception as e: traceback.print_exc(); wrong(f"{work.__name__}: {e!r}")
    threading.Thread(target=run, daemon=True).start()
def stage(c):
    small(c, "--instruments", 2, "--accounts", 24, "--gateways", 2, "--feeds", 1, "--tls"); c.add_api(); through_tls(c); r = random.Random(SEED); ca = c.dir + "/secrets/authority.pem"
    def step(*w):
        t = time.time(); done = subprocess.run([KESTREL, *map(str, w), "--dir", c.dir], capture_output=True, text=True)
        print(time.strftime("%X"), w, done.returncode, f"{time.time() - t:.0f}s", (done.stdout + done.stderr)[-300:].replace("\n", " | "), STATS["reports"], flush=True)
        if done.returncode: wrong(f"{w} failed")
    admin = Shared(c.api, c.key("admin", "desk"))
    for a in range(1, 25):
        for asset in ("#0", "#1", "#2"): assert admin.ask("transfers", dict(id=f"f{a}{asset[1]}", account=a, asset=asset, amount="1000000000"))["http"] == 200
    admin.ask("account-mode", dict(account=20, mode="shared")); c("register-consumer", "--stream", "trades-1", "risk")
    def issue(): return {n: c.key(*n.split()) for n in ("broker 1-16", "trade 20", "trade 21", "trade 22", "read risk", "watch 2")}
    keys = issue(); copies = {2: Copy(c, 2)}; time.sleep(2); url = f"https://127.0.0.1:{c.api}/v1/"
    brokers = [Broker(c, keys["broker 1-16"], 1, 9, False, SEED), Broker(c, keys["broker 1-16"], 10, 16, False, SEED + 1)]
    for b in brokers: b.next = {a: 0 for a in range(b.first, b.last + 1)}
    consumed, printed, placed = [], [], []
    def consumer():
        after = None
        while True:
            try:
                me = kc.Consumer(url, keys["read risk"], ca_file=ca)
                for page in me.trades(after=after, wait=1):
                    for t in page.messages:
                        if t.id != len(consumed) + 1: wrong(f"consumer got {t.id} after {len(consumed)}")
                        consumed.append(t.trade_id)
                    after = page.next; me.commit(page)
            except kc.KestrelError as e: STATS[f"consumer {type(e).__name__} {e}"[:150]] += 1; time.sleep(.5)
    def python_trader():
        while not STOP.is_set():
            try: me = kc.Trader(url, keys["trade 20"], ca_file=ca); me.cancel(me.place("I1", "buy", price=2, quantity=1)); STATS["python orders"] += 1
            except kc.KestrelError as e: STATS[f"python {type(e).__name__} {e}"[:150]] += 1
            time.sleep(.2)
    def protected_ws():
        attempt, first = 0, True
        while True:
            attempt += 1; key = keys["trade 21"]
            try:
                w = Ws(c.ports("websocket")[attempt % 2], key=key, client=77, attempt=attempt, cancel_on_disconnect=True, heartbeat_ms=2000)
                if first: w.order("buy", 3, 1); first = False
                while w.open and key == keys["trade 21"]: w.send(type="heartbeat"); time.sleep(.2)
                STATS[f"ws protected left {[m for m in w.drain(.01) if m['type'] == 'closed']}"] += 1
            except (OSError, Unstaged): time.sleep(.1)
    def protected_fix():
        attempt, first = 0, True
        while True:
            attempt += 1; key = keys["trade 22"]
            try:
                f = Fix(c.ports("fix")[attempt % 2], key, {141: "Y", 8013: "Y"}); f.expect(lambda m: m[35] == "A")
                if first: f.send("D", order("o", 1, 3, 1)); first = False
                while f.open and key == keys["trade 22"]: f.send("0"); time.sleep(.2)
            except (OSError, Unstaged): time.sleep(.1)
    def subscriber():
        through = None
        while True:
            try:
                w = Ws(c.ports("websocket")[2]); w.send(type="subscribe", symbol="I1", channel="trades", **({"after": through} if through else {}))
                while (m := w.inbox.get()) is not None:
                    if m["type"] == "trades": through = m["through"]; printed.extend(t["trade_id"] for t in m["trades"])
                    else: STATS[f"feed {m}"] += 1; break
            except OSError: pass
            time.sleep(.3)
    for work in consumer, python_trader, protected_ws, protected_fix, subscriber: background(work)
    time.sleep(5)
    def check():
        for a in 21, 22:
            if len(c.rows("orders", "--account", a)) != 1: wrong(f"protected {a} lost its order")
    check()
    for s in "add", "use", "retire": step("rotate", "authority", s); time.sleep(2)
    step("rotate", "secret", "add"); step("rotate", "secret", "use"); step("restart"); check(); step("rotate", "secret", "retire", "--scope", "node,admin")
    keys.update(issue()); time.sleep(3)
    for b in brokers: b.key = keys["broker 1-16"]
    copies[2].key = keys["watch 2"]; step("rotate", "secret", "retire", "--scope", "all"); time.sleep(5); check(); step("keys"); step("status")
    end = time.time() + SECONDS
    while time.time() < end:
        n = leader_of(c, r.choice(("oms-1", "matching-1", "bus-1"))) if r.random() < .6 else r.choice(("gateway-1", "gateway-2", "feed-1", "api-1")); print("kill", n, flush=True)
        os.kill(pid_of(c, n), 9); time.sleep(2); c.run("start", n); c.run("await", n)
    STOP.set()
    try: until(lambda: not any(b.waiting for b in brokers), 60, "answers")
    except Unstaged: wrong(f"unanswered: {[list(b.waiting)[:5] for b in brokers]}")
    time.sleep(8); check(); reader = Shared(c.api, c.key("read", "audit")); fills = collections.defaultdict(set)
    for b in brokers:
        for a in range(b.first, b.last + 1):
            missing = [n for n in range(1, b.next[a] + 1) if (a, n) not in b.numbered]
            if missing: wrong(f"account {a}: no numbered answer for {missing[:5]}")
            held = collections.Counter({k: 10 ** 9 for k in ("#0", "#1", "#2")})
            for n, m in sorted(b.reports[a].items()):
                if m["type"] == "fill":
                    fills[m["symbol"]].add(m["trade_id"]); sign = 1 if m["side"] == "buy" else -1; held["#" + m["symbol"][1]] += sign * int(m["quantity"]); held["#0"] -= sign * int(m["quantity"]) * int(m["fill_price"])
                    if a in copies and n not in copies[a].got: wrong(f"drop copy lacks {m}")
            got = {x["asset"]: int(x["available"]) + int(x["frozen"]) for x in reader.ask(f"balances?account={a}")["balances"]}
            if got != dict(held): wrong(f"balances {a} {got} {held}")
    if sorted(consumed) != sorted(fills["I1"] | fills["I2"]): wrong(f"consumed {len(consumed)} of {len(fills['I1'] | fills['I2'])}")
    number = lambda t: int(t.split("-")[-1]); due = sorted((t for t in fills["I1"] if number(t) >= number(printed[0])), key=number)
    if due != printed: wrong(f"the feed gave {len(printed)} of {len(due)}")
    step("verify"); print(len(consumed), "consumed", len(printed), "printed")
    print(subprocess.run(f"grep -il exception {c.dir}/logs/*; grep -ih -A3 exception {c.dir}/logs/* | head -20", shell=True, capture_output=True, text=True).stdout)
    for k, v in sorted(STATS.items()): print(v, k)
    return WRONG and f"{len(WRONG)} wrong: {WRONG[0]}"
main(stage)
