"""three-hosts.py SCENE FOLDER WITNESSES KESTREL...: restores a venue with one replica to a host, by the manual's steps. See hosts.py."""

import contextlib
import shutil
import sqlite3
import time

from hosts import DESK, data, each, folder, kestrel, nodes_at, repeat, run, scene

HOSTS = range(1, 4)
RESTORE = f"restore --from {folder}/backup"
LOSSY = f"{RESTORE} --accept-data-loss"


def named(*prefixes: str, hosts: range = HOSTS) -> list[str]:
    return [node for prefix in prefixes for node in nodes_at(hosts, prefix)]


def gather() -> str:
    for host in 2, 3:
        kestrel(host, f"{RESTORE} --write-evidence {folder}/evidence")
    return f"--evidence {folder}/evidence"


def carry_out() -> None:
    each("stop", named("ledger"))
    for host in HOSTS:
        kestrel(host, f"{RESTORE} --plan {folder}/plan")
    each("start", nodes_at(HOSTS))
    repeat(1, "setup")


def lossless() -> None:
    each("stop", named("oms", "matching", "gateway"))
    print(kestrel(1, f"{RESTORE} {gather()} --write-plan {folder}/plan"))
    carry_out()
    print(kestrel(1, "verify"))


def outage() -> None:
    """Only the folders on the hosts that do not plan show the revocation."""
    each("stop", named("bus") + named("oms", hosts=range(1, 2)))
    repeat(1, "revoke trade 1 --serial 1")
    each("stop", named("oms", "matching", "gateway"))
    each("start", named("bus"))
    print(kestrel(1, f"{LOSSY} --write-plan {folder}/plan", 1))
    kestrel(1, f"{LOSSY} --lost {','.join(named('oms', 'matching', hosts=range(2, 4)))} --write-plan {folder}/plan")
    each("stop", named("ledger", hosts=range(2, 3)))
    print(kestrel(2, f"{RESTORE} --plan {folder}/plan", 1))
    each("start", named("ledger", hosts=range(2, 3)))
    print(kestrel(1, f"{LOSSY} {gather()} --write-plan {folder}/plan"))
    carry_out()
    print_whether_revoked()


def bus_lost() -> None:
    """Only the ledgers on the hosts that do not plan show the revocation."""
    each("stop", named("ledger", hosts=range(1, 2)))
    repeat(1, "revoke trade 1 --serial 1")
    while not has_posted_a_revocation("ledger-2"):
        time.sleep(0.1)
    for host in HOSTS:
        kestrel(host, "down")
    for node in named("oms", "matching", "bus"):
        shutil.rmtree(data(node))
    words = f"{LOSSY} --bus-lost --generation 2 {gather()} --write-plan {folder}/plan"
    print(kestrel(1, words, 1))
    each("start", named("ledger", hosts=range(2, 4)))
    repeat(1, words)
    carry_out()
    print_whether_revoked()


def has_posted_a_revocation(ledger: str) -> bool:
    with contextlib.closing(sqlite3.connect(data(ledger) / "ledger.db")) as database:
        return bool(database.execute("SELECT 1 FROM changes WHERE detail LIKE 'revoke%'").fetchall())


def print_whether_revoked() -> None:
    (folder / "key").write_text(kestrel(DESK, "key trade 1 --serial 1"))
    print(kestrel(1, f"balances --account 1 --key-file {folder}/key", 1))


def play() -> None:
    if scene == "lossless":
        each("stop", named("gateway"))
    kestrel(1, f"backup --hold-ms 1000 --to {folder}/backup")
    {"lossless": lossless, "outage": outage, "bus-lost": bus_lost}[scene]()


run(play, HOSTS)
