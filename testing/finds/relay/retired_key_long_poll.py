#!/usr/bin/env python3
"""relay-3. On Kafka, a consumer's call waits at an API. `rotate secret retire --scope read` succeeds, and only then two traders trade.
Right: the call gets no trade. Wrong: the retired key is given it. --control: the key is revoked instead."""
from kk import *
import kit
def case(lab):
    lab.up("--replicas", 1, "--feeds", 0); c = kit.Cluster(lab.work); c.add_api(); c("register-consumer", "--stream", "trades-1", "risk", "--java-client"); c.fund(1, 0); c.fund(2, 1)
    old = c.key("read", "risk"); buyer, seller = c.trader(1), c.trader(2); buyer.order("buy", 5, 1); got = []
    def rotate(*words): subprocess.run([KESTREL, "rotate", "secret", *words, "--dir", c.dir], check=True)
    def ask(ms): return kit.call(c.api, f"/v1/messages?stream=trades-1&wait_ms={ms}", Authorization="Bearer " + old)
    rotate("add"); rotate("use"); until(lambda: ask(100).status == 200, 30, "a page")
    waiting = threading.Thread(target=lambda: got.append(ask(19000))); waiting.start(); time.sleep(1)
    c("revoke", "read", "risk", "--serial", 1) if CONTROL else rotate("retire", "--scope", "read")
    time.sleep(1)
    if got: return say("the call was ended with", got[0].status)
    seller.order("sell", 5, 1); waiting.join(); say(got[0].status, got[0].text, "A new call gets", ask(100).status)
    if '"trade_id"' in got[0].text: return "a retired key was given a trade that was made after the retirement had succeeded"
    if got[0].status == 200: raise NotStaged("the wait ended before the trade")
main(case)
