#!/usr/bin/env python3
# anvil-3. On Kafka. While Kafka is away, an admin key is revoked, and `revoke` succeeds: order management and matching both log it.
# Order management loses its disk, and the venue is restored. Matching's data folder, on this machine, still shows the revocation (BAK-11).
# --control: order management keeps its disk, and matching loses its own.
from kit import *

def body(c):
    k = kafka(c); c.up(f"--kafka {k.servers}"); c.fund([1], [0]); key = c.work + "/mallory.key"
    os.fdopen(os.open(key, os.O_WRONLY | os.O_CREAT, 0o600), "w").write(c("key admin mallory"))
    c(f"backup --to {c.work}/backup"); k.kill(1); c("revoke admin mallory --serial 1", show=True)
    if not c.run(f"withdraw --key-file {key} --account 1 --asset 0 --amount 1 --id w0", show=True).returncode: raise Unstaged("the key still works")
    c("down"); c.erase("matching-1-a" if CONTROL else "oms-1-a"); k.start(1); k.ready()
    c(f"restore --from {c.work}/backup --accept-data-loss", show=True); c("up")
    paid = c.run(f"withdraw --key-file {key} --account 1 --asset 0 --amount 300 --id w1", show=True)
    return not paid.returncode, f"the revoked key's withdrawal exits {paid.returncode}, and the balance is {c.balances()[1, 0]}"
stage(body)
