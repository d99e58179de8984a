#!/usr/bin/env python3
"""Orders from numbered sessions have version 7 UUIDs, and the account is then made shared. A final `not_open`, or a lookup that says `cancelled`
or a final `not_found`, must mean that the order is not open. Name cases to run only those. --control runs only the plain WebSocket order."""
from kit import *
def fresh(ahead=0): return id_at(time.time() * 1000 + ahead)
def stage(c):
    c.up("--feeds", 0); c.add_api(); wrong = []
    def ws(a, id): t = c.trader(a); t.order("buy", 100, 5, client_order_id=id); return t
    def plain(a): ws(a, id := fresh()); return id
    def upper(a): ws(a, id := fresh().upper()); return id
    def fix(a, id=None): f = fix_logon(c, a); f.send("D", order(id := fresh(), 1, 100, 5)); f.expect(lambda m: m.get(150) == "0"); return id
    def amended(a, first=True):
        t = ws(a, one := fresh()); t.send(type="amend", request=2, symbol="I1", target=1, price="101", quantity="6", client_order_id=(two := fresh())); print(t.drain()); return one if first else two
    def amended_new(a): return amended(a, False)
    def ahead(a): ws(a, id := fresh(12000)); return id
    cases = [plain] if CONTROL else [x for x in (plain, upper, fix, amended, amended_new, ahead) if x.__name__ in sys.argv[1:] or len(sys.argv) == 1]
    for a, case in enumerate(cases, 1):
        c.fund(a, 0); id = case(a); c("account-mode", "--account", a, "shared"); s = Shared(c.api, c.key("trade", a))
        if case is ahead: time.sleep(9)
        before = s.order(id); again = s.ask("orders", dict(client_order_id=id, symbol="I1", side="buy", price="100", quantity="5")) if case is not fix or "twice" in sys.argv else None
        opened = len(s.open()); cancel = s.post("cancel", target=id); time.sleep(.5); after, left = s.order(id), s.open()
        print(case.__name__, dict(before=before, again=again, opened=opened, cancel=cancel, after=after, left=left), flush=True)
        if opened > 1: wrong.append(f"{case.__name__}: the ID was entered twice")
        if left and (cancel["http"] == 200 or cancel.get("final")): wrong.append(f"{case.__name__}: the cancel got {cancel.get('code', 200)}, the lookup says {after.get('status') or after.get('code')}, and the order is open")
    return "; ".join(wrong)
main(stage)
