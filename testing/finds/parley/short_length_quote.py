#!/usr/bin/env python3
"""A firm counts BodyLength in characters and sends UTF-8, so the length is too low. A customer's EncodedText has a trailer where that length ends, with the right sum,
and an order behind it. The venue sees that EncodedTextLen reaches beyond the frame, yet trusts what follows. --control has a wrong sum in that trailer."""
from kit import *
def stage(c):
    c.up("--feeds", 0); c.fund(1, 0); f = fix_logon(c, 1); f.drain(1); told = []
    for step in 1, 0:
      with f.lock:
        f.sent += 1; inner = f.encode("D", f.sent + step, text(order("QUOTED", 1, 77, 9))); rest = b"10=000\1" + inner; note = "é".encode() * len(rest) + b"\1"
        head = f"35=D|49=FIRM|56=KESTREL|34={f.sent}|52={now()}|{text(order('outer', 1, 100, 5))}354={len(note + rest) - 1}|355=".replace("|", "\1").encode()
        start = b"8=FIX.4.4\0019=%d\1" % len((head + note + rest).decode()) + head + note
        whole = start + b"10=%03d\1" % ((sum(start) + CONTROL) % 256) + inner; f.socket.sendall(whole + b"10=%03d\1" % (sum(whole) % 256))
      told += f.drain(2); print(told)
      if any(m.get(11) == "QUOTED" and m.get(150) == "0" for m in told): return "the order that was only quoted in EncodedText was entered"
      f.socket.close(); f = fix_logon(c, 1); f.drain(1)
main(stage)
