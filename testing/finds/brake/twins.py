"""Adds an API, a feed and a ledger at a venue with a standby, moves it, adds more, and moves it back. An order over HTTP must work each time."""
from sitekit import *
def stage(c):
    c.up(); c("account-mode", "--account", 1, "shared"); c.fund(1, 0, 1); c.fund(2, 0, 1)
    def order():
        with contextlib.suppress(OSError): return c.api("/v1/orders", c.key("trade", 1), dict(client_order_id=new_id(), symbol="I1", side="buy", price="1", quantity="1"))[0] == 200
    for site in ["standby", "primary"]:
        for kind in ["api", "feed", "ledger"]: c("add-" + kind, *["--hosts", "127.0.0.1"] * (kind == "ledger"), show=True)
        until(order, 20, "an order"); c.await_standby()
        if CONTROL: continue
        moved = c.run("switchover", "--to", site, show=True); say(sorted(c.pids())); status = c.run("status", show=True)
        if moved.returncode or status.returncode: return True, "the move failed"
        until(order, 20, "an order after the move")
    return c.run("verify", show=True).returncode != 0, "done"
main(stage)
