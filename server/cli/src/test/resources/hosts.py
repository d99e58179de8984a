"""For scripts that are called as SCRIPT SCENE FOLDER WITNESSES KESTREL..., as root of a new network namespace, which becomes a switch.

Each host is a namespace that has only its own folder.
"""

import pathlib
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterable

scene = sys.argv[1]
folder, witnesses = map(pathlib.Path, sys.argv[2:4])
DESK = 0
holders: dict[int, subprocess.Popen[bytes]] = {}
host_of: dict[str, int] = {}


def home(host: int) -> pathlib.Path:
    return folder / str(host)


def inside(host: int) -> list[str]:
    return ["nsenter", "--net", "--target", str(holders[host].pid)] if host != DESK else []


def begin(host: int, words: str) -> subprocess.Popen[bytes]:
    with (folder / f"said-{host}").open("w") as out:
        return subprocess.Popen([*inside(host), *sys.argv[4:], *words.split(), "--config", home(host) / "cluster.toml"], stdout=out, stderr=out)


def said(host: int) -> str:
    return (folder / f"said-{host}").read_text()


def kestrel(host: int, words: str, code: int = 0) -> str:
    assert begin(host, words).wait() == code, f"{words} on host {host}: {said(host)}"
    return said(host)


def repeat(host: int, words: str, wanted: str = "") -> None:
    end = time.monotonic() + 120
    while begin(host, words).wait() or not re.search(wanted, said(host)):
        assert time.monotonic() < end, f"{words} on host {host}: {said(host)}"


def each(verb: str, nodes: Iterable[str]) -> None:
    for node in nodes:
        kestrel(host_of[node], f"{verb} {node}")


def data(node: str) -> pathlib.Path:
    return home(host_of[node]) / "data" / node


def nodes_at(site: range, prefix: str = "") -> list[str]:
    return [node for node, host in host_of.items() if host in site and node.startswith(prefix) and not node.startswith("keeper")]


def ip(host: int, *lines: str) -> None:
    subprocess.run([*inside(host), "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def install(primary: range, west: range) -> None:
    ip(DESK, "link set lo up", "link add switch type bridge", "addr add 10.9.0.100/24 dev switch", "link set switch up")
    for host in *primary, *west:
        holder = holders[host] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        ip(DESK, f"link add h{host} type veth peer name eth0 netns {holder.pid}", f"link set h{host} master switch up")
        ip(host, "link set lo up", f"addr add 10.9.0.{host}/24 dev eth0", "link set eth0 up")
    first, second = (",".join(f"10.9.0.{host}" for host in site) for site in (primary, west))
    kestrel(DESK, f"create --hosts {first} --replicas {len(primary)} --port 7000 --gateways 1 --feeds 0 --instruments 4 --accounts 20")
    if west:
        kestrel(DESK, f"add-site west --hosts {second}")
    file = home(DESK) / "cluster.toml"
    # The hosts share one machine.
    text = re.sub(r"election_timeout_ms = \d+", "election_timeout_ms = 1000", file.read_text())
    file.write_text(re.sub(r'address = ".*"', lambda line: f'{line[0]}\nwitness_dir = "{witnesses}"', text))
    host_of.update((node, int(host)) for node, host in re.findall(r'(?s)\nname = "(.*?)".*?address = "10.9.0.(\d+):', text))
    for host in *primary, *west:
        kestrel(DESK, f"bundle {' '.join(node for node in host_of if host_of[node] == host)} --to {home(host)}")
    for host in primary:
        kestrel(host, "format")
    each("start", ["keeper-west"] if west else [])
    for host, starting in [(host, begin(host, "up")) for host in primary]:
        assert starting.wait() == 0, said(host)
    kestrel(DESK, "deposit --account 20 --asset 0 --amount 100 --id in")


def run(play: Callable[[], None], primary: range, west: range = range(0)) -> None:
    """Starts a venue on the hosts of `primary`, with a standby site on those of `west`, and stops it afterwards."""
    try:
        install(primary, west)
        play()
    finally:
        for number in set(host_of.values()):
            begin(number, "down").wait()
