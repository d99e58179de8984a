#!/usr/bin/env python3
"""An order, a request with a faulty head, and another order are pipelined. The first answer must be the order's, and no order may rest that was refused, or only quoted in a body."""
from kit import *
def stage(c):
    c.up("--feeds", 0); c.add_api(); s = c.shared(1, 0); wrong = []
    def post(id, more=""):
        body = json.dumps(dict(client_order_id=id, symbol="I1", side="buy", price="10", quantity="1"))
        return f"POST /v1/orders HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {s.key}\r\n{more}Content-Length: {len(body)}\r\n\r\n{body}"
    H = "POST /v1/orders HTTP/1.1\r\nHost: localhost\r\n"
    cases = dict(expect=lambda i: post(i, "Expect: x\r\n"), cont=lambda i: post(i, "Expect: 100-continue\r\n"), quoted=lambda i: f"{H}Expect: x\r\nContent-Length: {len(post(i))}\r\n\r\n{post(i)}",
        big=lambda i: f"{H}Expect: 100-continue\r\nContent-Length: 9999999\r\n\r\n{post(i)}", big2=lambda i: f"{H}Content-Length: 9999999\r\n\r\n{post(i)}", chunk=lambda i: f"{H}Transfer-Encoding: chunked\r\n\r\n20000\r\n{'x' * 0x20000}\r\n0\r\n\r\n",
        badchunk=lambda i: f"{H}Transfer-Encoding: chunked\r\n\r\nzz\r\n{post(i)}", long=lambda i: post(i, "X: " + "y" * 70000 + "\r\n"), head=lambda i: "HEAD /v1/time HTTP/1.1\r\nHost: localhost\r\n\r\n", headbig=lambda i: "HEAD /v1/time HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999999\r\n\r\n",
        junk=lambda i: "\0\1 junk\r\n\r\n", two=lambda i: post(i, "Content-Length: 3\r\n"), many=lambda i: "GET /v1/time HTTP/1.1\r\nHost: localhost\r\n\r\n" * 300, close=lambda i: post(i, "Connection: close\r\n"), options=lambda i: "OPTIONS /v1/orders HTTP/1.1\r\nHost: localhost\r\nOrigin: http://a\r\nAccess-Control-Request-Method: POST\r\n\r\n")
    for name, make in cases.items():
        ids = [s.new_id() for _ in range(3)]; link = socket.create_connection(("127.0.0.1", c.api)); link.settimeout(.7); got = b""
        try:
            link.sendall((post(ids[0]) + make(ids[1]) + post(ids[2])).encode())
            while data := link.recv(65536): got += data
        except OSError: pass
        link.close(); codes = [x for x in re.findall(r"HTTP/1.1 (\d+)", got.decode()) if x != "100"]; rests = [s.order(i)["http"] == 200 for i in ids]; print(name, codes[:5], len(codes), rests, flush=True)
        if codes and (codes[0] != "200" or ids[0].encode() not in got): wrong.append(name + ": the first answer")
        if rests[1] and codes[1:2] != ["200"]: wrong.append(name + ": a refused or quoted order rests")
    return "; ".join(wrong)
main(stage)
