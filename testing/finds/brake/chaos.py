"""Trades at the smallest heap, with small real disks, under kills, pauses, cuts, full disks with starts on them, power cuts, missing or stale files of a
snapshot, and old disks put back twice. Checks every report. Ends with a majority of old disks, which must elect nobody. --control has no faults."""
from kit import *
def main(c, control):
    seed = int(os.environ.get("SEED", 1)); r = random.Random(seed); c.fund([1, 2, 3], [0, 1]); desks = [Desk(c, a) for a in (1, 2, 3)]; run = [1]
    def load():
        while run:
            for d in desks:
                if len(d.sent) - d.answered < 300: d.post(*[new("I1", random.choice(["buy", "sell"]), random.randint(98, 102), random.randint(1, 5)) for _ in range(25)])
            time.sleep(.06)
    threading.Thread(target=load, daemon=True).start()
    def trades(seconds=40):
        d = desks[0]; at = len(d.reports); began = now()
        while now() < began + seconds:
            if sum(m["type"] == "accepted" for m in d.reports[at:]) > 350: return now() - began
            time.sleep(.2)
    def save(n, tag): c.freeze([n]); shutil.rmtree(f"{c.dir}/{tag}-{n}", ignore_errors=True); sh("cp", "-a", "--sparse=always", c.data(n), f"{c.dir}/{tag}-{n}", check=False); c.thaw([n])
    def put(n, tag):
        for f in os.listdir(c.data(n)): p = c.data(n) + "/" + f; shutil.rmtree(p) if os.path.isdir(p) else os.unlink(p)
        sh("cp", "-a", "--sparse=always", f"{c.dir}/{tag}-{n}/.", c.data(n))
    def settle():
        for n in c.nodes:
            if not c.pid(n): c.start(n)
        return [n for n in c.nodes if not n.startswith("ledger") and not c.ready(n, 30)]
    faults = [] if control else ["full2", "stale", "cut", "twice", "fullpower", "missing", "pause", "fullall"]; r.shuffle(faults); trades()
    for i, f in enumerate(faults):
        g = ["oms-1", "matching-1"][(i + seed) % 2]; l = c.leader(g); a, b = c.followers(g); note = ""
        if f in ("full2", "fullall"):
            full = [l] if f == "full2" else [l, a, b]
            if f == "full2": c.kill([a])
            for _ in range(2):
                for n in full: c.fill(n)
                par(lambda n: c.attempt("snapshot", n, timeout=5), full); note += f" alive={[bool(c.pid(n)) for n in full]}"; c.kill(full)
                for n in full: c.fill(n)
                par(c.start, full); time.sleep(1)
            c.kill(full)
            for n in full: c.unfill(n)
            par(c.start, full)
        elif f == "fullpower": c.fill(l); time.sleep(1.5); c.power_cut([l]); c.start(l); time.sleep(1); c.kill([l]); os.path.exists(c.data(l) + "/filler") and c.unfill(l)
        elif f in ("stale", "missing"):
            save(l, "old"); trades(); c.kill([l]); files = sorted(x for x in os.listdir(c.data(l)) if x.startswith("snapshot")); note = str(files)
            olds = [x for x in os.listdir(f"{c.dir}/old-{l}") if x.startswith("snapshot") and x != "snapshot.partial"]
            if f == "missing" and files: os.unlink(c.data(l) + "/" + files[len(files) // 2])
            elif olds and files: shutil.copy(f"{c.dir}/old-{l}/{sorted(olds)[-1]}", c.data(l) + "/" + files[-1])
        elif f == "cut": c.cut("x", [p for n in c.nodes if n != l for p in [(l, n), (n, l)]]); time.sleep(3); c.heal("x")
        elif f == "pause": c.kill([a]); shutil.rmtree(c.data(a) + "/streams", ignore_errors=True); trades(); c.freeze([b]); c.start(a); note = f"two trade in {trades()}"; c.thaw([b])
        elif f == "twice":
            save(a, "old"); save(b, "old"); trades(); c.kill([l, a, b]); save(a, "true"); elections = len([e for e in c.elections() if e[1].startswith(g)])
            for k in range(2):
                c.kill([a, b]); put(a, "old"); put(b, "old"); par(c.start, [a, b] + [l] * k); time.sleep(3)
            if len([e for e in c.elections() if e[1].startswith(g)]) > elections: return "old disks elected a leader"
            c.kill([a]); put(a, "true"); c.start(a)
        t = trades(); late = settle(); print(time.strftime("%T"), f, g, "trades after", t, "not ready:", late, note, flush=True)
        if t is None or late: print(c.attempt("status").stdout); return f"no recovery from {f}"
    run.clear(); time.sleep(.3)
    if not all(d.drained(30) for d in desks): return "unanswered"
    time.sleep(3); wrong = check(c, desks, 10 ** 12, {"I1"}); v = c.attempt("verify", timeout=40); print("verify", v.returncode, (v.stdout + v.stderr)[-600:])
    print(*{x[2][:130] for x in c.logged(r"(stops the process.*|ALARM.*|.*follows a missing.*)")}, sep="\n")
    return "\n".join(wrong[:10]) or v.returncode and "verify failed"
stage(main, [], dict(heap_mib=128, election_timeout_ms=700, stream_budget_bytes=100 << 20, snapshot_every_bytes=65536, log_segment_bytes=2 << 20, stream_segment_bytes=4096), cuts=True, sizes={"ledger": 2, "bus-1": 1}, disks=["matching-1", "oms-1"])
