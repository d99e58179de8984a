"""two-sites.py SCENE FOLDER WITNESSES KESTREL...: the operator of two sites does what the manual and the commands say. See hosts.py."""

import contextlib
import os
import pathlib
import re
import shutil
import signal
import time
from collections.abc import Callable

from hosts import DESK, begin, data, each, folder, home, host_of, kestrel, nodes_at, repeat, run, said, scene

PER_SITE = 3 if scene == "moves" else 1
PRIMARY, WEST = range(1, PER_SITE + 1), range(PER_SITE + 1, 2 * PER_SITE + 1)


def kill_when(host: int, words: str, step: Callable[[], bool]) -> None:
    """The command may end before it can be killed, but not before the step."""
    command = begin(host, words)
    while command.poll() is None and not step():
        time.sleep(0.002)
    command.kill()
    command.wait()
    assert step(), f"{words} on host {host}: {said(host)}"


def awaited(host: int, words: str, advice: str) -> list[str]:
    """The nodes for which the command stops."""
    found = re.search(f"this waits for (.*), on other hosts. {advice}", kestrel(host, words, 1))
    assert found, said(host)
    return found[1].split(", ")


def pid(node: str) -> int:
    with contextlib.suppress(OSError, IndexError):
        number = int((home(host_of[node]) / "run" / f"{node}.pid").read_text().split()[0])
        return number if str(folder) in pathlib.Path(f"/proc/{number}/cmdline").read_text() else 0
    return 0


def oms_on(host: int) -> str:
    return nodes_at(range(host, host + 1), "oms")[0]


def copy_file(source: int) -> None:
    for host in {DESK, *PRIMARY, *WEST} - {source}:
        shutil.copy(home(source) / "cluster.toml", home(host) / "next.toml")
        (home(host) / "next.toml").rename(home(host) / "cluster.toml")


def file_has(host: int, text: str) -> bool:
    return text in (home(host) / "cluster.toml").read_text()


def trade() -> None:
    tape = folder / "tape.csv"
    rows = (f"{row * 2000},{row % 10 + 1},{row // 10 + 1},new,1,{('buy', 'sell')[row % 2]},gtc,7,1," for row in range(200))
    tape.write_text("at_us,account,request,action,instrument,side,tif,price,quantity,target\n" + "\n".join(rows) + "\n")
    kestrel(DESK, f"load --tape {tape} --quote 1000 --base 1000")


def await_standby() -> None:
    repeat(DESK, "status", r"(?m) \d{1,3} ms behind, and could be promoted$")


def switch_over() -> None:
    host, move = host_of["keeper-west"], "switchover --to west"
    await_standby()
    each("stop", awaited(host, move, "Stop them"))
    kill_when(host, move, lambda: file_has(host, "switchover to west"))
    kill_when(host, move, lambda: pid(oms_on(host)) > 0)
    newcomers = awaited(host, move, "Copy the cluster's file")
    copy_file(host)
    each("start", newcomers + nodes_at(PRIMARY, "ledger"))
    for line in "-west-b is ready", "leads ":
        kill_when(host, move, lambda: line in said(host))
    each("stop", awaited(host, move, "Stop them"))
    trade()
    kill_when(host, move, lambda: "-west-c is ready" in said(host))
    kill_when(host, move, lambda: pid("keeper-west") == 0)
    kill_when(host, move, lambda: pid("ledger-west-1") > 0)
    each("start", awaited(host, move, "Copy the cluster's file"))
    each("stop", awaited(host, move, "Stop them"))
    each("start", ["keeper-primary"])
    kill_when(host, move, lambda: "ledger-west-1 is ready" in said(host))
    print(kestrel(host, move))


def promote() -> None:
    host, move = host_of["keeper-primary"], "promote primary --accept-data-loss --old-site-is-stopped"
    cut = data("keeper-primary") / "promotion-2"
    kill_when(host, move, cut.exists)
    kill_when(host, move, lambda: file_has(host, "promotion to primary"))
    kill_when(host, move, (data(oms_on(host)) / "before-generation-5").exists)
    awaited(host, move, "Copy the cluster's file and")
    copy_file(host)
    for other in set(PRIMARY) - {host}:
        copy = shutil.copytree(cut, home(other) / "cut")
        restore = f"restore --from {copy} --plan {copy}/plan"
        kill_when(other, restore, (data(oms_on(other)) / "before-generation-5").exists)
        kestrel(other, restore)
    each("start", nodes_at(PRIMARY))
    kill_when(host, move, lambda: "IDs go on from" in said(host))
    print(kestrel(host, move))


def balances_and_requests() -> list[str]:
    """Without the note that a recovery may have lost requests."""
    return [re.sub(r"(?m)^kestrel: the restore or forced admission at .*\n", "", kestrel(DESK, words)) for words in ("balances", "requests --account 1")]


def moves() -> None:
    trade()
    switch_over()
    trade()
    print(kestrel(DESK, "verify"))
    await_standby()
    repeat(DESK, "withdraw --account 20 --asset 0 --amount 30 --id out")
    before = balances_and_requests()
    for node in nodes_at(WEST):
        os.kill(pid(node), signal.SIGKILL)
    while any(map(pid, nodes_at(WEST))):
        time.sleep(0.01)
    promote()
    after = balances_and_requests()
    assert after == before, "\n".join(before + after)
    print(kestrel(DESK, "verify"), f"{len(before[1].splitlines()) - 1} requests", sep="\n")


def restore() -> None:
    host = PRIMARY[0]
    kestrel(host, f"backup --hold-ms 1000 --to {folder}/backup")
    repeat(host, "revoke trade 1 --serial 1")
    repeat(host, "withdraw --account 20 --asset 0 --amount 30 --id payout")
    each("stop", ["keeper-west"])
    kestrel(host, "down")
    shutil.rmtree(home(host) / "data")
    words = f"restore --from {folder}/backup --bus-lost --accept-data-loss --generation 3"
    print(kestrel(host, words, 1))
    each("start", ["keeper-west"])
    repeat(host, words)
    print(said(host))
    kestrel(host, "up")
    kestrel(host, f"repair-bus --consumers-from {folder}/backup")
    # There it is about noon, so the day has not ended meanwhile.
    print(kestrel(host, f"statement --account 20 --zone={12 - time.gmtime().tm_hour:+03}:00"), kestrel(host, "verify"))


run({"moves": moves, "restore": restore}[scene], PRIMARY, WEST)
