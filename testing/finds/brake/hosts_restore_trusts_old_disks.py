"""brake-1. Three hosts. After a backup the bus and the ledgers go down, order management's folders are copied, and a withdrawal is confirmed. The copies are put back,
and order management starts and refuses to vote. The copies are put back again, with no reboot, and the backup is restored by the steps for separate hosts.
The witnesses show that those disks are old, so the restore must not pass as lossless (BAK-5).
--control leaves out the start and the second putting back. --once leaves out only the second putting back."""
from hostkit import *
os.environ.setdefault("KESTREL_NODE_FLAGS", "-XX:TieredStopAtLevel=1")

def body(v):
    a = v.install("--feeds 0")[0]; backup, plan, evidence = (v.work + x for x in ("/backup", "/plan", "/evidence"))
    a("deposit --account 1 --asset 0 --amount 1000 --id first"); time.sleep(2); a(f"backup --to {backup}"); time.sleep(2)
    def signal_all(number, kinds=""):
        for host in v.all:
            for file in glob.glob(f"{host.dir}/run/{kinds}*.pid"):
                try:
                    pid = int(open(file).read().split()[0])
                    if v.work in open(f"/proc/{pid}/cmdline").read(): os.kill(pid, number)
                except (OSError, IndexError): pass
        time.sleep(1)
    def copy(source, target):
        for host in v.all:
            name = next(n for n in host.names if n.startswith("oms")); to = f"{host.dir}/{target}/{name}"; os.makedirs(f"{host.dir}/{target}", exist_ok=True)
            shutil.rmtree(to, ignore_errors=True); subprocess.run(["cp", "-a", "--sparse=always", f"{host.dir}/{source}/{name}", to], check=True)
    for kind in "bus", "ledger": signal_all(signal.SIGKILL, kind)
    signal_all(signal.SIGSTOP, "oms"); copy("data", "old"); signal_all(signal.SIGCONT, "oms")
    a("withdraw --account 1 --asset 0 --amount 300 --id payout", show=True)
    signal_all(signal.SIGKILL); copy("old", "data")
    if not CONTROL:
        v.start("oms"); wait("refusals", lambda: sum("its disk is behind" in open(f).read() for f in glob.glob(v.work + "/host*/logs/oms*.log")) == 3); time.sleep(1)
        signal_all(signal.SIGKILL)
        if "--once" not in sys.argv: copy("old", "data")
    v.start("bus", "ledger"); a.leader("bus-1")
    os.mkdir(evidence, 0o700)
    for i, host in enumerate(v.all[1:]):
        host(f"restore --from {backup} --write-evidence {evidence}{i}", show=True); shutil.copytree(f"{evidence}{i}", evidence, dirs_exist_ok=True)
    planned = a.run(f"restore --from {backup} --evidence {evidence} --write-plan {plan}", show=True)
    if planned.returncode:
        if "accept-data-loss" not in planned.text: raise Unstaged("the plan failed for another cause")
        return False, "the restore asks for --accept-data-loss"
    v.each(lambda host: host(f"restore --from {backup} --plan {plan}", show=True)); v.each(lambda host: host("up")); a("setup")
    return True, "the restore passed as lossless, and the confirmed withdrawal of 300 from 1000 is undone: " + " ".join(a("balances --account 1").split())
stage(body, Hosts)
