"""A survey, not a find: two order-management groups with a full table of orders, slow readers, sweeps of a whole book, and faults that force an undo, a restart from files of changes, or a fetch."""
from loadkit import *
import glob, random
def stage(v):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0)))); os.environ.update(NODE_CORES=cores, LOAD_CORES=cores); r = random.Random(int(os.environ.get("SEED", 1)))
    v.open(24, "--oms-groups", 2, gateways=1, instruments=2, heap_mib=384, election_timeout_ms=600, snapshot_every_bytes=1 << 20, log_segment_bytes=1 << 21, report_retention_bytes=1 << 21)
    v("capacity", "--table", "open_orders", "--rows", 60000); v("capacity", "--table", "waiting_requests", "--rows", 500)
    load = Load(v, "busy:1:8:-1:wt", "fill:9:12:-1:wg", "slow:21:4:-1:wt", show=False); load.say("rate", "busy", 400); load.say("rate", "fill", 500); load.say("rate", "slow", 300)
    pid = lambda n: int(open(f"{v.dir}/run/{n}.pid").readline()); members = lambda g: [f"{g}-{x}" for x in "abc"]
    def leader(g): return max((int(t), n) for n in members(g) for t in re.findall(r"elected in term (\d+)", v.log(n)))[1]
    def ready(n):
        try: return call(int(v.table()[n]["http_port"]), "/ready").status == 200
        except OSError: return False
    def kill(n): os.kill(pid(n), 9); time.sleep(.5)
    time.sleep(15); end = time.time() + int(os.environ.get("SECONDS_", 200))
    while time.time() < end:
        g = r.choice(["oms-1", "oms-2", "matching-1"]); L = leader(g); F = [n for n in members(g) if n != L]; kind = r.choice("undo undo sweep sweep stale wipe slow".split()); n = L
        load.note(f"{kind} {g} " + str({k: round(load.rate(k, 'accepted', time.time() - 10)) for k in load.seconds}))
        if kind == "slow": load.say("read", "slow", 0); time.sleep(r.choice((8, 20))); load.say("read", "slow", 1); continue
        if kind in ("undo", "sweep"):
            if kind == "sweep": p = subprocess.Popen([KESTREL, "cancel-book", "--config", v.file, "--instrument", str(r.randint(1, 2))], stdout=subprocess.DEVNULL); time.sleep(r.uniform(.5, 2.5))
            [os.kill(pid(x), signal.SIGSTOP) for x in F]; time.sleep(.3); os.kill(pid(L), signal.SIGSTOP); time.sleep(.1); [os.kill(pid(x), signal.SIGCONT) for x in F]; time.sleep(2.5); os.kill(pid(L), signal.SIGCONT)
            if kind == "sweep": p.wait()
        else:
            n = r.choice(members(g)); kill(n); D = f"{v.dir}/data/{n}"; files = sorted(glob.glob(D + "/snapshot-changes-*")); load.note(f"  {n} has {len(files)} files of changes")
            if kind == "wipe": shutil.rmtree(D); os.mkdir(D, 0o700)
            elif files and r.random() < .6: os.truncate(files[-1], 0) if r.random() < .5 else os.unlink(r.choice(files))
            v("start", n)
        time.sleep(3); until(lambda: ready(n), 120, n + " to be ready")
    for k in load.seconds: load.say("rate", k, 0)
    wrong = load.finish(); print(v("capacity")); d = v.run("verify"); print(d.stdout[-600:], d.stderr); logs = "".join(map(v.log, v.table()))
    print({k: {f: load.total(k, f) for f in ("sent", "accepted", "overloaded", "too_many_orders", "lost")} for k in load.seconds}, "undos", len(re.findall("undid entries", logs)), "installs", logs.count("installed a snapshot"), "starts with changes", logs.count("with changes from"))
    return "\n".join(wrong + re.findall(r".*(?:Exception|Error|ALARM|diverge).*", logs)[:10] + ["verify failed"] * (d.returncode != 0))
main(stage)
