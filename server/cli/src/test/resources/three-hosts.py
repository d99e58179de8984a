"""three-hosts.py SCENE FOLDER WITNESSES KESTREL...: restores a venue with one replica to a host, by the manual's steps. See hosts.py."""

import contextlib
import shutil
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from hosts import data, each, folder, host_of, kestrel, nodes_at, repeat, run, scene

HOSTS = range(1, 4)
RESTORE = f"restore --from {folder}/backup"
LOSSY = f"{RESTORE} --accept-data-loss"


def named(*prefixes: str, hosts: range = HOSTS) -> list[str]:
    return [node for prefix in prefixes for node in nodes_at(hosts, prefix)]


def on_every_host(step: Callable[[int], object]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(step, HOSTS))


def everywhere(verb: str, nodes: list[str]) -> None:
    on_every_host(lambda host: each(verb, [node for node in nodes if host_of[node] == host]))


def gather() -> str:
    for host in 2, 3:
        kestrel(host, f"{RESTORE} --write-evidence {folder}/evidence")
    return f"--evidence {folder}/evidence"


def carry_out() -> None:
    everywhere("stop", named("ledger"))
    on_every_host(lambda host: kestrel(host, f"{RESTORE} --plan {folder}/plan"))
    everywhere("start", nodes_at(HOSTS))
    repeat(1, "setup")


def lossless() -> None:
    everywhere("stop", named("oms", "matching", "gateway"))
    print(kestrel(1, f"{RESTORE} {gather()} --write-plan {folder}/plan"))
    carry_out()
    print(kestrel(1, "verify"))


def outage() -> None:
    """Only the folders on the hosts that do not plan show the revocation."""
    everywhere("stop", named("bus") + named("oms", hosts=range(1, 2)))
    repeat(1, "revoke trade 1 --serial 1")
    everywhere("stop", named("oms", "matching", "gateway"))
    everywhere("start", named("bus"))
    print(kestrel(1, f"{LOSSY} --write-plan {folder}/plan", 1))
    kestrel(1, f"{LOSSY} --lost {','.join(named('oms', 'matching', hosts=range(2, 4)))} --write-plan {folder}/plan")
    everywhere("stop", named("ledger", hosts=range(2, 3)))
    print(kestrel(2, f"{RESTORE} --plan {folder}/plan", 1))
    everywhere("start", named("ledger", hosts=range(2, 3)))
    print(kestrel(1, f"{LOSSY} {gather()} --write-plan {folder}/plan"))
    carry_out()
    print_whether_revoked()


def bus_lost() -> None:
    """Only the ledgers on the hosts that do not plan show the revocation."""
    everywhere("stop", named("ledger", hosts=range(1, 2)))
    repeat(1, "revoke trade 1 --serial 1")
    end = time.monotonic() + 120
    while not has_posted_a_revocation(named("ledger", hosts=range(2, 3))[0]):
        assert time.monotonic() < end, "no ledger has posted the revocation"
        time.sleep(0.1)
    on_every_host(lambda host: kestrel(host, "down"))
    for node in named("oms", "matching", "bus"):
        shutil.rmtree(data(node))
    words = f"{LOSSY} --bus-lost --generation 2 {gather()} --write-plan {folder}/plan"
    print(kestrel(1, words, 1))
    everywhere("start", named("ledger", hosts=range(2, 4)))
    repeat(1, words)
    carry_out()
    print_whether_revoked()


def has_posted_a_revocation(ledger: str) -> bool:
    with contextlib.closing(sqlite3.connect(data(ledger) / "ledger.db")) as database:
        return bool(database.execute("SELECT 1 FROM changes WHERE detail LIKE 'revoke%'").fetchall())


def print_whether_revoked() -> None:
    print(kestrel(1, "revoke trade 1 --none-elsewhere", 1))


def play() -> None:
    if scene == "lossless":
        everywhere("stop", named("gateway"))
    kestrel(1, f"backup --hold-ms 1000 --to {folder}/backup")
    {"lossless": lossless, "outage": outage, "bus-lost": bus_lost}[scene]()


run(play, HOSTS)
