#!/usr/bin/env python3
"""A gateway is cut off from order management, and closes a protected session as `unavailable`. The manual gives the trader 5 s from then to log on at any gateway.
It returns at the other gateway 3.5 s later. Its order must stay. --control returns after 0.5 s. Needs root and nftables."""
from kit import *
def stage(c):
    c.up("--feeds", 0, gateways=2); c.fund(1, 0); key, ports, table = c.key("trade", 1), c.ports("websocket"), f"parley{os.getpid()}"
    oms = int(re.search(r'name = "oms-1-a"\n(?:.+\n)*?address = "[\d.]+:(\d+)"', c.text()).group(1)); name = re.search(r'name = "(gateway[^"]*)"', c.text()).group(1); pid = pid_of(c, name)
    t = Ws(ports[0], key=key, client=7, attempt=1, cancel_on_disconnect=True); t.order("buy", 100, 5); open_orders(c, 1)
    warm = Ws(ports[1], key=c.key("watch", 1)); time.sleep(1)
    links = [l.split()[2].split(":")[-1] for l in subprocess.check_output(["ss", "-Htnp", "state", "established", f"dport = :{oms}"], text=True).splitlines() if f"pid={pid}," in l]
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table inet {table} {{ chain out {{ type filter hook output priority 0;\n ip daddr 127.0.0.1 tcp dport {oms} tcp sport {{ {','.join(links)} }} drop\n ip daddr 127.0.0.1 tcp dport {oms} tcp flags syn drop\n }}\n }}\n")
    try:
        cut = time.time(); closed = t.expect(lambda m: m["type"] == "closed"); told = time.time(); print(f"{told - cut:.1f} s after the cut:", closed)
        if closed["cause"] != "unavailable": raise Unstaged("another cause")
        time.sleep(.5 if CONTROL else 3.5); back = Ws(ports[1], key=key, client=7, attempt=2, take_over=False, cancel_on_disconnect=True, last_report=1); took = time.time() - told
        heard = back.drain(6); back.send(type="get_orders"); left = back.expect(lambda m: m["type"] == "orders")["orders"]; print(heard)
    finally: subprocess.run(["nft", "delete", "table", "inet", table])
    if took > 4.5: raise Unstaged("the trader was late")
    if not left: return f"the trader was logged on again {took:.1f} s after `unavailable`, and its order had been cancelled {heard[0]['time_ms'] / 1000 - told:.1f} s after it"
main(stage)
