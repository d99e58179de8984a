#!/usr/bin/env python3
"""A burst of orders under TLS over each protocol, then an end of output: close_notify, FIN or both. The client reads to the end. Every order must be entered."""
from kit import *
import ssl
N = 6000
class Tls:
    def __init__(s, c, port):
        s.raw, s.i, s.o = socket.create_connection(("127.0.0.1", port)), ssl.MemoryBIO(), ssl.MemoryBIO()
        s.tls = ssl.create_default_context(cafile=c.dir + "/secrets/authority.pem").wrap_bio(s.i, s.o, server_hostname="127.0.0.1"); s.do(s.tls.do_handshake)
    def do(s, work):
        while True:
            try: value = work(); s.raw.sendall(s.o.read()); return value
            except ssl.SSLWantReadError: s.raw.sendall(s.o.read()); s.i.write(s.raw.recv(1 << 16))
    def send(s, data): s.do(lambda: s.tls.write(data))
    def until(s, text):
        got = b""
        while text not in got: got += s.do(s.tls.read)
    def frame(s):
        return s.do(lambda: s.tls.read(int.from_bytes(s.do(lambda: s.tls.read(4)), "big")))
def ws(**m): d = json.dumps(m).encode(); return b"\x81\xfe" + struct.pack(">H", len(d)) + bytes(4) + d if len(d) > 125 else bytes([0x81, 128 | len(d)]) + bytes(4) + d
def framed(d): return len(d).to_bytes(4, "big") + d
def stage(c):
    small(c, "--instruments", 2, "--accounts", 20, "--gateways", 1, "--replicas", 1, "--feeds", 0, "--tls", heap=512); account, wrong = 0, []; c("limits", "--orders-per-second", 1000000, "--open-orders", 100000)
    for kind in "ws", "fix", "binary":
        for end in "notify", "fin", "notify+fin":
            account += 1; c.fund(account, 0); key = c.key("trade", account)
            if kind == "ws":
                t = Tls(c, c.ports("websocket")[0]); t.send(b"GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"); t.until(b"\r\n\r\n")
                t.send(ws(type="logon", key=key)); t.until(b"logged_on"); burst = b"".join(ws(type="new", request=n, symbol="I1", side="buy", price="1", quantity="1", tif="ioc") for n in range(1, N + 1))
            elif kind == "fix":
                t = Tls(c, c.ports("fix")[0]); t.send(Fix.encode(None, "A", 1, text({98: 0, 108: 5, 141: "Y", 554: key, 8014: 0}))); t.until(b"35=A"); burst = b"".join(Fix.encode(None, "D", n + 1, text({**order(f"o{n}", 1, 1, 1), 59: 3})) for n in range(1, N + 1))
            else:
                t = Tls(c, gateway_ports(c)[0]); name, secret = key.rsplit(":", 1); hello = b"KSTL\2\2" + os.urandom(16) + name.encode(); t.send(framed(hello)); challenge = t.frame()
                t.send(framed(b"\2" + hmac.digest(bytes.fromhex(secret), b"\2" + hello + challenge, "sha256"))); t.frame(); t.send(framed(numbers(3, 1, 77 << 24 | 1, 1, 0, 0, 0, 0, 5000))); t.frame()
                burst = b"".join(framed(b"\1" + numbers(1 << 5, account, n, 1, 1, 1)) for n in range(1, N + 1))
            t.tls.write(burst)
            if "notify" in end:
                try: t.tls.unwrap()
                except ssl.SSLError: pass
            def drain():
                try:
                    while t.raw.recv(1 << 16): pass
                except OSError as e: print("  ", e)
            reader = threading.Thread(target=drain, daemon=True); reader.start(); began = time.time(); t.raw.sendall(t.o.read())
            if "fin" in end: t.raw.shutdown(socket.SHUT_WR)
            reader.join(8); took = time.time() - began; time.sleep(2); got = int(next(r for r in c.rows("accounts") if r["account"] == str(account))["last_request"]); print(kind, end, got, f"closed after {took:.1f} s", flush=True)
            if got != N: wrong.append(f"{kind} {end}: {got} of {N}")
    return "; ".join(wrong)
main(stage)
