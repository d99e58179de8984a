"""No fault. A symbol gets a new tick (LIST=1: a new instrument is listed), and a trader quotes it at once, at gateway-1. The account's watcher, at gateway-2, asks get_orders 50 times a second.
It is told of an order with the symbol "?", and with its price and quantity counted in ticks and lots. --control: the trader waits 2 s before it quotes."""
from kit import *
from contextlib import suppress
def main(c, control):
    c.run("add-asset", "--asset", 10, "--symbol", "USD", "--decimals", 8); c.run("add-asset", "--asset", 11, "--symbol", "BTC", "--decimals", 8)
    def add(n, symbol): return ("add-instrument", "--instrument", n, "--symbol", symbol, "--base", 11, "--quote", 10, "--tick", "0.01", "--lot", "0.001")
    c.run(*add(5, "BTC-USD")); c.run("deposit", "--account", 1, "--asset", 10, "--amount", 10 ** 16, "--id", "first")
    t = Ws(c, 1); w = Ws(c, 1, "gateway-2", "watch"); over = []
    def ask():
        with suppress(OSError):
            while not over: w.write(ws_frame({"type": "get_orders"})); time.sleep(.02)
    threading.Thread(target=ask, daemon=True).start()
    for n in range(15):
        symbol = f"BTC{n}" if os.environ.get("LIST") else "BTC-USD"
        p = subprocess.Popen(c.cmd(*add(100 + n, symbol)) if os.environ.get("LIST") else c.cmd("change-tick", "--instrument", 5 + n, "--tick", "0.01" if n % 2 else "0.05"), stdout=subprocess.DEVNULL)
        end = now() + 20
        if control: p.wait(); time.sleep(2)
        while True:
            done = p.poll() is not None; last = t.answer(t.new(price="100.00", quantity="0.500", symbol=symbol, expires_ms=int(now() * 1000) + 300)); t.got.clear(); time.sleep(.005)
            if done and last["type"] == "accepted" or now() > end: break
        assert last["type"] == "accepted", last
        p.returncode == 0 or 1 / 0; time.sleep(.3)
        if bad := [o for m in list(w.got) for o in m.get("orders", []) if o["symbol"] == "?" or float(o["price"]) != 100]: return f"after {n + 1} listings, an order to buy 0.500 {symbol} at 100.00 was listed as {bad[0]}"
        if control and n == 7: break
    over.append(1); sum(len(m.get("orders", [])) for m in list(w.got)) or 1 / 0
stage(main, ["--replicas", os.environ.get("REPLICAS", 1), "--feeds", 0], {"heap_mib": 256})
