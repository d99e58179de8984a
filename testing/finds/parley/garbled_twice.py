#!/usr/bin/env python3
"""One order is garbled, and so is the Heartbeat that answers the venue's TestRequest. All that follows is whole: a mass cancel, Heartbeats, and answers to every TestRequest.
The gap must be asked for, and the cancel carried out. --control leaves the Heartbeat whole."""
from kit import *
class Firm(Fix):
    spoil = None
    def encode(s, kind, number, fields, header=""):
        raw = super().encode(kind, number, fields, header)
        if s.spoil and s.spoil(kind, fields) and not header: s.spoilt += 1; return raw.replace(b"FIRM", b"FIRN")
        return raw
def stage(c):
    c.up("--feeds", 0); c.fund(1, 0); f = Firm(c.ports("fix")[0], c.key("trade", 1), {141: "Y", 108: 5}); f.expect(lambda m: m[35] == "A")
    f.send("D", order("rests", 1, 100, 5)); f.expect(lambda m: m.get(150) == "0"); time.sleep(2.5)
    f.spoilt = 0; f.spoil = lambda kind, fields: f.spoilt < (1 if CONTROL else 2); f.send("D", order("second", 1, 99, 5)); time.sleep(.5)
    if not CONTROL and f.spoilt < 2: f.send("0")
    began = time.time(); f.send("q", {11: "all", 530: 7, 60: now()}); told = []
    while f.open and time.time() - began < 40 and not any(m[35] == "r" for m in told):
        told += f.drain(1)
        try: f.send("0")
        except OSError: break
    print(told); time.sleep(1); left = open_orders(c, 1)
    if left: return f"for {time.time() - began - 1:.0f} s every whole message was ignored, and no gap was asked for; connected: {f.open}; open orders: {len(left)}"
main(stage)
