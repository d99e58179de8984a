#!/usr/bin/env python3
"""A Logon has only the venue's own fields, with the deadline (8014) before another of them and the Password. Every deadline must be taken. --control has the fields in rising order."""
from kit import *
def stage(c):
    c.up("--feeds", 0); key, wrong = c.key("trade", 1), []
    for more, fits in ("8013=Y|", len("Y|554=" + key)), ("8013=Y|", 100), ("8013=Y|", 5000):
        fields = f"98=0|108=30|141=Y|554={key}|{more}8014={fits}|" if CONTROL else f"98=0|108=30|141=Y|8014={fits}|{more}554={key}|"
        link = socket.create_connection(("127.0.0.1", c.ports("fix")[0]), 5); link.sendall(Fix.encode(None, "A", 1, fields)); got = link.recv(999).decode().replace("\1", "|"); print(fits, got); link.close()
        if "|35=A|" not in got: wrong.append(f"a Logon with 8014={fits} was refused: {got}")
    return "; ".join(wrong)
main(stage)
