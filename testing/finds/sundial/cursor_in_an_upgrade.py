#!/usr/bin/env python3
# sundial-4. A venue of 0.7.0 has two APIs, and one is upgraded. A client that follows `next` reaches the new one and then the old one.
# --control: neither is upgraded. OLD_070 names a built checkout of 0.7.0.
from kit import *
def body(c):
    c.exe = os.environ.get("OLD_070", "../old070") + "/kestrel"; c.up(); c("add-api", "add-api", "deposit --account 1 --asset 0 --amount 5 --id a")
    if not CONTROL: c("stop api-1"); c("start api-1", exe=NEW)
    c("await api-1", "await api-2"); ports = c.ports("api"); seen = []
    def page(n, path, query):
        c.ports = lambda kind: [ports[n]]; return c.api(f"{path}?{query}", c.key(1))
    query = f"from={c.now() - 120000}"
    for n in 1, 0, 1:
        if n == 0: c("deposit --account 1 --asset 0 --amount 5 --id b"); time.sleep(1.5)
        code, r = page(n, "transfers", query); say(f"api-{n + 1}", query, code, r); seen.append(code)
        if code == 200: query = "after=" + r["next"]
    if seen[:2] != [200, 200]: raise Unstaged(str(seen))
    return seen[2] == 400, f"statuses {seen}"
stage(body)
