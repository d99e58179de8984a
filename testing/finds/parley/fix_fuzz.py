#!/usr/bin/env python3
"""Seeded FIX orders with shuffled fields, groups, data fields, quotes, damage and splits. Each is entered exactly, once, or is rejected; a well-formed one is entered; no quote is."""
from kit import *
import random, collections
rnd = random.Random(int(os.environ.get("SEED", 1)))
def stage(c):
    c.up("--feeds", 0); c.fund(1, 0); f = fix_logon(c, 1); f.socket.setsockopt(6, socket.TCP_NODELAY, 1); wrong, count = [], collections.Counter(); end = time.time() + 40
    for n in range(100000):
        if time.time() > end or len(wrong) > 8: break
        name, tif, price, qty, bad = f"o{n}", rnd.choice("134"), rnd.randint(1, 90), rnd.randint(1, 9), False
        def blob():
            quote = f.encode("D", f.sent + rnd.choice((1, 2)), text(order("QUOTE", 1, 5, 5))).decode("latin1").replace("\1", "|")
            return "".join(rnd.choice(["|", "|59=1|", "|10=000|", quote, "|55=I2|", "=", "\xff\xc3", "8=FIX.4.4|9=", "x", "\0", "|8017=9|", "|35=F|"]) for _ in range(rnd.randint(1, 4)))
        def data(a, b): v = blob(); return f"{a}={len(v)}|{b}={v}|"
        parts = [f"{k}={v}|" for k, v in {**order(name, 1, price, qty), 59: tif}.items()]
        extra = [data(354, 355), data(348, 349), data(350, 351), "453=1|448=P|447=D|452=1|", "453=2|448=P|447=D|452=1|802=1|523=s|803=1|448=Q|447=D|452=3|802=2|523=s|803=1|523=t|803=2|",
                 "78=1|79=A|539=1|524=n|525=D|538=1|804=1|545=z|805=1|", "711=1|311=U|" + data(362, 363), "454=1|455=x|456=1|", "386=1|336=s|", "5001=abc|", "9000=x|", "8017=1|", "1=acct|", "58=hi=there|", "21=1|"]
        picked = rnd.sample(extra, rnd.randint(0, 5)); parts += list({p.split("=")[0]: p for p in picked}.values()); rnd.shuffle(parts)
        header = rnd.choice(["", "", data(212, 213), data(90, 91), "627=1|628=H|", "50=sub|"]); tail = rnd.choice(["", "", "", data(93, 89)])
        if not CONTROL and rnd.random() < .3:
            bad = True; parts.insert(rnd.randint(0, len(parts)), rnd.choice(["59=1|", "44=95|", "38=77|", "55=I2|", "54=2|", "453=0|", "453=3|448=Z|", "448=Z|", "93=1|89=x|", "10=000|", "354=9|", "802=1|523=s|", "=|", "627=1|628=H|", "9=5|", "78=1|79=B|59=1|", "555=1|600=L|", "0=1|", "43=N|"]))
        body = "".join(parts) + tail; damage = "" if CONTROL else rnd.choice([""] * 12 + ["flip", "drop", "length", "lineend"])
        with f.lock:
            f.sent += 1; number = f.sent; f.kept[number] = "D", body, header, now(); raw = bytearray(f.encode("D", number, body, header))
            at = rnd.randrange(16, len(raw))
            if damage == "flip": raw[at] ^= 1 << rnd.randrange(7)
            if damage == "drop": del raw[at]
            if damage == "length": raw = re.sub(rb"9=(\d+)", lambda m: b"9=%d" % rnd.randint(1, int(m[1]) - 1), raw, count=1)
            if damage == "lineend": raw += b"\r\n"
            cuts = [0, *sorted(rnd.sample(range(len(raw)), rnd.randint(0, 3))), len(raw)]
            for a, b in zip(cuts, cuts[1:]): f.socket.sendall(raw[a:b]); time.sleep(.001)
        got = None
        for _ in range(60):
            if damage: f.send("0")
            try: got = f.expect(lambda m: m.get(11) in (name, "QUOTE") or (m[35] in "3j5" and m.get(45, str(number)) == str(number)), .05); break
            except Unstaged:
                if not f.open: break
        show = f"{damage} {header + body!r} -> {got}"
        if not got or got[35] == "5":
            wrong.append("no answer: " + show); f.socket.close(); f = fix_logon(c, 1); f.drain(1); continue
        entered = got.get(150) == "0"; count[bad, damage, entered] += 1
        if got.get(11) == "QUOTE": wrong.append("quote: " + show)
        elif entered and (got[59], got[44], got[38], got[55], got[54]) != (tif, str(price), str(qty), "I1", "1"): wrong.append("other terms: " + show)
        elif not entered and not bad: wrong.append("rejected: " + show)
        elif entered and bad and any(sum(p.startswith(t) for p in parts) > 1 for t in ("59=", "44=", "38=", "55=", "54=")): wrong.append("ambiguous: " + show)
    print(count); return "\n".join(wrong)
main(stage)
