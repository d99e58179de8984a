#!/usr/bin/env python3
# Not a case. Damages each file of a stopped folder in turn, and has `restore --write-evidence` read it. None may stop the command.
from kit import *
import random
def body(c):
    if "old" in sys.argv: c.exe = "../old070/kestrel"
    c.up(); c.fund([1], [0]); c.fund([2], [1]); trades(c, 2, 100, 1, 2, "I1")
    c(f"backup --to {c.work}/b", "stop bus-1-a"); trades(c, 3, 100, 1, 2, "I1"); c("revoke trade 5 --serial 1")
    for n in "oms-1-a", "matching-1-a": c.run("snapshot " + n, show=True)
    time.sleep(1); trades(c, 3, 100, 1, 2, "I1"); c("revoke trade 6 --serial 1", "down"); c.exe = NEW; bad = []
    files = [f for n in ("oms-1-a", "matching-1-a") for f in glob.glob(c.data(n) + "/**", recursive=True) if os.path.isfile(f) and os.path.getsize(f)]
    for f in files: print(f, os.path.getsize(f))
    c.run(f"restore --from {c.work}/b --write-evidence {c.work}/e", show=True); end = time.time() + 200
    for f in sorted(files, key=lambda f: "snap" not in f):
        old = open(f, "rb").read(); used = len(old.rstrip(b"\0"))
        for how in ("head", "mid", "end", "short", "gone") if "oms" in f else ("mid",):
            if time.time() > end: break
            new = bytearray(old)
            if how in ("head", "mid", "end"): new[{"head": min(20, used - 1), "mid": used // 2, "end": max(0, used - 10)}[how]] ^= 64
            if how == "short": new = new[:used // 2]
            os.remove(f) if how == "gone" else open(f, "wb").write(new)
            p = c.run(f"restore --from {c.work}/b --write-evidence {c.work}/e"); print(f.split("/data/")[1], how, p.returncode, p.text[:420].split("Next")[0].replace("\n", " | "), flush=True)
            if p.returncode: bad.append((f, how))
            open(f, "wb").write(old)
    return bool(bad), str(bad)
stage(body)
