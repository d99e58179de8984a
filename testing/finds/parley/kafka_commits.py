#!/usr/bin/env python3
"""On Kafka, six threads commit recent places at two APIs, which are paused at random. No committed_id may be below one that was confirmed before its call began."""
from ferrykit import *
def stage(c):
    c.up("--feeds", 0, brokers=1, apis=2); c("register-consumer", "--stream", "trades-1", "risk"); key = c.key("read", "risk")
    for account in 1, 2: c.fund(account, 0, 1)
    seller, buyer = c.trader(1), c.trader(2)
    for _ in range(150): trade(seller, buyer, 100)
    def ok(path, body=None, api=1): return until(lambda: (a := c.get(path, key, body, api))[0] == 200 and a[1], 30, path)
    places = [""]
    for n in range(140): places.append(until(lambda: (p := ok("/v1/messages?stream=trades-1&limit=1" + (f"&after={places[-1]}" if n else ""), api=n % 2))["messages"] and p, 30, "a page")["next"])
    began, sure, wrong, calls = time.time(), [0], [], []
    def work(n):
        while (t := time.time() - began) < 25:
            low, api = max(sure), random.randrange(2)
            if n < 4: got = int(ok("/v1/commit", {"next": places[max(1, int(t * 5.5) - random.randrange(4))]}, api)["committed_id"])
            else: got = int(next(s for s in ok("/v1/streams", api=api)["streams"] if s["stream"] == "trades-1")["committed_id"])
            sure.append(got); calls.append(n)
            if got < low: wrong.append((n, low, got))
            time.sleep(.02)
    threads = [thread(work, n) for n in range(6)]
    while time.time() - began < 23 and not CONTROL:
        name = f"api-{random.randint(1, 2)}"; time.sleep(random.random()); c.signal(signal.SIGSTOP, name); time.sleep(random.random()); c.signal(signal.SIGCONT, name)
    for t in threads: t.join()
    time.sleep(6); last = int(next(s for s in ok("/v1/streams")["streams"] if s["stream"] == "trades-1")["committed_id"]); print(len(calls), "calls; highest", max(sure), "last", last)
    return (wrong or last < max(sure)) and f"went back: {wrong[:5]}"
main(stage)
