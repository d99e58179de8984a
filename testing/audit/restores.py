"""Checks of a restore and a forced admission that lose data. Each takes the `Checks` of a record."""

from checks import require, require_same
from layout import founding
from money import holdings, require_adds_up, transfers_in
from restorer import PAYOUT


def comes_up_safe(checks):
    """7  A restore that loses data must be asked for, comes up halted, and revives no key"""
    restore = checks.record.restore
    code, error = restore.unasked
    require(code == 1 and PAYOUT.key in error and "revoke" in error, "the restore did not name its losses", code, error)
    require_same("the restored balances", restore.restored, restore.backed_up)
    require(restore.outcomes == ["halted"] * 2, "the venue was not halted", restore.outcomes)
    require({told for _, _, told in restore.revoked} == {"revoked_key"}, "a revoked key was not told so",
            *(attempt for attempt in restore.revoked if attempt[2] != "revoked_key"))
    return f"{len(restore.restored)} balances are the backup's; revoked keys were refused {len(restore.revoked)} times"


def ids_are_new(checks):
    """2  A restore that loses data gives no ID to other content"""
    record, restore = checks.record, checks.record.restore
    for stream in record.layout.streams():
        fresh = restore.fresh[stream]
        require(restore.lost[stream] and fresh, f"nothing of {stream} was lost, or nothing followed")
        require_same(f"IDs of {stream}", [row.split(",")[:2] for row in fresh],
                     [[str(founding(2) + place + 1), str(founding(2) + place)] for place in range(len(fresh))])
        if stream.startswith("trades"):
            require(all(row.split(",")[10].startswith("2-") for row in fresh), "a trade's ID is not new", *fresh)
        if record.kafka:
            width = 5 if stream.startswith("changes") else None  # Of these records, the audit decodes only the start.
            rows = [",".join(row.split(",")[:width]) for row in checks.streams[stream] + restore.lost[stream] + fresh]
            require_same(f"the topic of {stream}", restore.topics[stream], rows)
    return (f"{sum(map(len, restore.lost.values()))} messages lost, and {sum(map(len, restore.fresh.values()))} "
            f"in the second generation's range{', in each topic once' if record.kafka else ''}")


def record_goes_on(checks):
    """8  After a restore the ledgers keep what was lost, and statements close at the balances"""
    restore = checks.record.restore
    for (ledger, stream), rows in restore.before.items():
        after = restore.after[ledger, stream]
        require_same(f"{stream} in {ledger}", after[:len(rows)], rows)
        require_same(f"new IDs of {stream} in {ledger}", [row.split(",")[0] for row in after[len(rows):]],
                     [row.split(",")[0] for row in restore.fresh[stream]])
    require_adds_up(restore.statements, restore.closing)
    totals = [sum(units for (_, asset), units in holdings(balances).items() if asset == PAYOUT.asset)
              for balances in (restore.backed_up, restore.closing)]
    require(totals[1] - totals[0] == PAYOUT.units and transfers_in(restore.statements).count(PAYOUT[:4]) == 2,
            "the lost withdrawal was not listed, or not applied once when it was repeated", totals)
    require(restore.verify[0] == 0, "verify failed", *restore.verify[1].splitlines())
    return f"{len(restore.statements):,} lines add up, a repeated withdrawal is paid once, and verify agrees"


def admission_revives_no_key(checks):
    """7  A forced admission must be asked for, names what it loses, and revives no key"""
    admission = checks.record.admission
    code, output = admission.unasked
    require(code == 2 and "WILL BE LOST" in output and "revoke" in output,
            "the admission did not name its losses", code, output)
    require({told for _, _, told in admission.revoked} == {"revoked_key"}, "a revoked key was not told so",
            *(attempt for attempt in admission.revoked if attempt[2] != "revoked_key"))
    require_same("the balances", admission.balances, checks.record.restore.closing)
    require(admission.verify[0] == 0, "verify failed", *admission.verify[1].splitlines())
    return f"revoked keys were refused {len(admission.revoked)} times, no balance changed, and verify agrees"


ALL = (comes_up_safe, ids_are_new, record_goes_on, admission_revives_no_key)
