#!/usr/bin/env python3
"""In a healthy, idle venue, protected traders leave in several ways. Their orders must go at once, or in about 5 s if the logon had no answer."""
from kit import *
def stage(c):
    c.up("--feeds", 0); c.fund(1, 0); key, port, wrong = c.key("trade", 1), c.ports("websocket")[0], []; w = Ws(port, key=c.key("watch", 1))
    def gone(what, most):
        t = time.time(); w.expect(lambda m: m["type"] == "cancelled", 15); t = time.time() - t; print(what, round(t, 2), flush=True)
        if t > most: wrong.append(f"{what}: {t:.1f} s")
    for beat in 100, 200, 500, 1000, 300000:
      for how in "fin", "close":
        t = Ws(port, key=key, cancel_on_disconnect=True, heartbeat_ms=beat); t.order("buy", 100, 5)
        for _ in range(16): t.send(type="heartbeat"); time.sleep(.05)
        t.socket.shutdown(2) if how == "fin" else t.frame(0x88, b"\3\xe8"); gone((beat, how), 1)
    t = Ws(port, key=key, cancel_on_disconnect=True, heartbeat_ms=200); t.order("buy", 100, 5); gone("silent", 1.5)
    for how in "fin", "logout", "silent":
        f = Fix(c.ports("fix")[0], key, {141: "Y", 108: 1, 8013: "Y"}); f.expect(lambda m: m[35] == "A"); f.send("D", order(how, 1, 100, 5)); f.expect(lambda m: m.get(150) == "0" and m.get(11) == how)
        if how == "fin": f.socket.shutdown(2)
        elif how == "logout": f.send("5")
        else: f.confirms = False
        gone(("fix", how), 4 if how == "silent" else 1.5)
    t = Ws(port, key=key, cancel_on_disconnect=True); t.order("buy", 100, 5); u = Ws(port); u.send(type="logon", key=key); time.sleep(.025); u.socket.shutdown(2); gone("unanswered", 6.5)
    return "; ".join(wrong)
main(stage)
