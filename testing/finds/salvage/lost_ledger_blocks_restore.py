#!/usr/bin/env python3
# salvage-3. One machine with two ledgers. The PostgreSQL server of one is gone for good (staged by a URL on which nothing listens). The restore names
# that ledger and asks for --lost, and must then go through. --control: that ledger is intact.
from kit import *
def body(c):
    c.up(); c("add-ledger --hosts 127.0.0.1", "up"); c.fund([1], [0]); c(f"backup --to {c.work}/b"); c.fund([2], [1]); c("down")
    if not CONTROL: c.edit(r'(name = "ledger-2"\n)', rf'\1jdbc_url = "jdbc:postgresql://127.0.0.1:{PORT + 190}/settlement?user=kestrel"\n')
    line = f"restore --from {c.work}/b --accept-data-loss"; p = c.run(line, show=True)
    if p.returncode and "--lost" in p.text: p = c.run(line + " --lost ledger-2", show=True)
    return bool(p.returncode), " ".join(p.text.splitlines()[-2:])
stage(body)
