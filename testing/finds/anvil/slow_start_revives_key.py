#!/usr/bin/env python3
# anvil-6. One machine, and no disk is lost. A key is revoked while the bus is down, and the venue is restored. The order management that
# the restore starts needs 40 s to come up: it is paused here, in place of a large state or a busy host. The key must stay revoked (BAK-11).
# --control: it needs 5 s.
from kit import *

def body(c):
    c.up(); c.fund([1], [0]); c(f"backup --to {c.work}/backup"); c.kill("bus-1-a"); c("revoke trade 1 --serial 1", show=True); c("down"); held = []
    def started():
        try: pid = int(open(c.dir + "/run/oms-1-a.pid").read().split()[0]); return c.dir in open(f"/proc/{pid}/cmdline").read() and pid
        except (OSError, ValueError, IndexError): return None
    def delay():
        pid = wait("order management", started, 60); c.paused.add(pid); os.kill(pid, signal.SIGSTOP); held.append(pid); time.sleep(5 if CONTROL else 40)
        if started() == pid: os.kill(pid, signal.SIGCONT)
        c.paused.discard(pid)
    slow = threading.Thread(target=delay, daemon=True); slow.start(); c(f"restore --from {c.work}/backup --accept-data-loss", show=True); slow.join()
    if not held: raise Unstaged("it was not paused")
    c("up", "resume"); trader = c.ws(1)
    if trader.hello.get("type") != "logged_on": return False, f"the key gets {trader.hello}"
    return True, f"the revoked key logs on, and its order is {trader.order('I1', 'buy', 100, 1)['type']}"
stage(body)
