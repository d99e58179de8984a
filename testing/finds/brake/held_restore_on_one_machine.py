"""The case of brake-1 on one machine, where the product is right. A backup and copies of the data folders are taken. While the bus is down, a withdrawal is confirmed. The copies of order management's folders
are put back, and its members start and refuse to vote. They are put back again, with no reboot, and the operator restores the backup.
--control puts them back only once, before the restore. --once puts them back once, with the start."""
from kit import *

def main(c, control):
    oms = c.members("oms-1"); c.fund([1], [0], 1000); time.sleep(2)
    c.run("backup", "--to", c.dir + "/backup"); time.sleep(2)
    c.freeze(oms)
    for n in oms: sh("cp", "-a", "--sparse=always", c.data(n), f"{c.dir}/old-{n}")
    c.thaw(oms); c.kill(c.members("bus-1"))
    print("withdraw:", c.run("withdraw", "--account", 1, "--asset", 0, "--amount", 300, "--id", "payout").strip(), flush=True)
    def put_back():
        for n in oms: shutil.rmtree(c.data(n)); sh("cp", "-a", f"{c.dir}/old-{n}", c.data(n))
    c.kill(list(c.nodes)); put_back()
    if not control:
        par(c.start, oms); end = now() + 30
        while len(c.logged("(recovering, because its disk is behind)")) < 3: assert now() < end; time.sleep(.2)
        time.sleep(1); c.kill(oms)
        if "--once" not in sys.argv: put_back()
    done = c.attempt("restore", "--from", c.dir + "/backup"); print("restore exits", done.returncode, done.stdout, done.stderr, sep="\n", flush=True)
    if done.returncode:
        assert "accept-data-loss" in done.stdout + done.stderr, "the restore failed for another cause"
        return
    c.run("up"); return "the restore passed as lossless, and the confirmed withdrawal of 300 from 1000 is undone:\n" + c.run("balances")

stage(main, [], dict(heap_mib=256), sizes={"ledger": 2, "bus-1": 1, "matching-1": 1})
