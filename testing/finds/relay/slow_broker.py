#!/usr/bin/env python3
"""Two Java brokers under TLS, over two order-management groups that keep few reports. One is paused again and again until its reports are trimmed, and gateways are killed. Each answer is compared with the record."""
from kit import *
import collections, random
def stage(c):
    small(c, "--instruments", 2, "--accounts", 8, "--gateways", 2, "--replicas", 1, "--feeds", 0, "--oms-groups", 2, "--tls", heap=384, report_retention_bytes=32768, stream_segment_bytes=32768, ring_bytes=65536)
    for a in range(1, 9): c("deposit", "--account", a, "--asset", 0, "--amount", 10 ** 15, "--id", f"d{a}")
    def broker(first, last, rate): return spawn(KESTREL, "java", HERE + "/SlowBroker.java", c.key("broker", f"{first}-{last}"), c.dir + "/secrets/authority.pem", ",".join(map(str, gateway_ports(c))), first, last, 60, rate, f"{c.work}/{first}", stdout=subprocess.PIPE, text=True)
    slow, fast = broker(1, 4, 4000), broker(5, 8, 12000); slow.stdout.readline(); fast.stdout.readline(); matching = pid_of(c, "matching-1-a")
    for turn in range(4):
        time.sleep(3); os.kill(matching, signal.SIGSTOP); time.sleep(.5); slow.send_signal(signal.SIGSTOP); os.kill(matching, signal.SIGCONT); time.sleep(10); slow.send_signal(signal.SIGCONT)
        if turn % 2: n = f"gateway-{turn // 2 + 1}"; time.sleep(random.random() / 5); os.kill(pid_of(c, n), 9); time.sleep(.5); c("start", n)
    said = slow.communicate()[0] + fast.communicate()[0]; print(said[-1500:]); wrong = ["see above"] * ("WRONG" in said); kinds = collections.Counter(); time.sleep(5)
    answers = [line.split() for line in open(c.work + "/1")]
    for a in range(1, 5):
        rows = c.rows("requests", "--account", a); record = {r["request"]: r for r in rows}; mine = [x for x in answers if x[0] == str(a)]
        if len(rows) != len(mine): wrong.append(f"account {a}: {len(rows)} rows for {len(mine)} requests")
        for _, n, request, outcome in mine:
            kinds[outcome] += 1; row = record.get(request, {})
            if n != request or row.get("quantity") != n or outcome not in ("unknown", row["outcome"]): wrong.append(f"{a} {n} {request} {outcome} {row}")
    print(kinds, wrong[:5]); return wrong and wrong[0]
main(stage)
