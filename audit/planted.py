"""Faults planted in copies of a clean record, to show that the checks can fail."""

from dataclasses import replace

from checks import Breach, Checks, numbered
from layout import RESULTS, TRADES, matching_group
from record import Answer, Execution
from trader import UNAFFORDABLE


def without(items, place):
    return items[:place] + items[place + 1:]


def doubled(items, place):
    return items[:place + 1] + items[place:]


def changed(items, place, item):
    return items[:place] + [item] + items[place + 1:]


def with_account(record, account=1, **fields):
    return replace(record, accounts={**record.accounts, account: replace(record.accounts[account], **fields)})


def with_report(record, report, **fields):
    reports = record.accounts[report.account].reports
    return with_account(record, report.account,
                        reports=changed(reports, reports.index(report), report._replace(**fields)))


def accepted_without_a_majority(record):
    window = next(window for window in record.cut_off if window.group == record.layout.names("matching")[-1])
    trading = record.accounts[1]
    report = next(report for report in numbered(trading.reports, Answer)
                  if report.body.group == record.layout.groups
                  and trading.created[report.body.request - 1] > window.start)
    return with_report(record, report, at=window.end - 0.001), Checks.majority_first


def bus_loses_a_result(record):
    kafka = {stream: rows[:-1] for stream, rows in record.kafka.items()}
    points = [point._replace(reads=[read._replace(rows=read.rows[:-1]) for read in point.reads])
              for point in record.checkpoints]
    return replace(record, kafka=kafka, checkpoints=points), Checks.results_reach_the_bus


def tail_repeats_an_id(record):
    tails = {**record.tails, RESULTS: doubled(record.tails[RESULTS], 99)}
    return replace(record, tails=tails), Checks.one_content_an_id


def one_node_has_other_content(record):
    read = record.checkpoints[0].reads[0]
    return (replace(record, reads=[read._replace(rows=changed(read.rows, 99, read.rows[99] + "0"))]),
            Checks.one_content_an_id)


def output_is_late(record):
    stream = record.layout.names("trades")[-1]
    late = {**record.ledger_progress, stream: [(at + 5, highest) for at, highest in record.ledger_progress[stream]]}
    return replace(record, ledger_progress=late), Checks.output_resumes


def cut_off_leader_publishes(record):
    early = [(at - 10, row) for at, row in record.tails[RESULTS]]
    return replace(record, tails={**record.tails, RESULTS: early}), Checks.cut_off_cannot_publish


def read_is_partial(record):
    read = record.checkpoints[0].reads[0]
    return replace(record, reads=[read._replace(rows=read.rows[1:])]), Checks.whole_ranges


def rolled_back_node_is_elected(record):
    window = record.forgetful[0]
    return (replace(record, elections=record.elections + [(window.end - 0.001, window.nodes[0], 999)]),
            Checks.recovering_is_silent)


def request_is_answered_twice(record):
    reports = record.accounts[1].reports
    place = reports.index(numbered(reports, Answer)[9])
    return with_account(record, reports=doubled(reports, place)), Checks.one_answer


def resend_gets_another_sequence(record):
    report = next(report for report in record.accounts[1].reports
                  if not report.number and isinstance(report.body, Answer))
    return (with_report(record, report, body=report.body._replace(sequence=report.body.sequence + 1)),
            Checks.same_answer_on_resend)


def report_is_lost(record):
    reports = record.accounts[1].reports
    return (with_account(record, reports=without(reports, reports.index(numbered(reports, Execution)[9]))),
            Checks.reports_once)


def trade_is_posted_twice(record):
    return replace(record, ledger={TRADES: doubled(record.ledger[TRADES], 99)}), Checks.trades_posted_once


def funds_stay_frozen(record):
    point = record.checkpoints[0]
    account, asset, available, frozen = map(int, point.balances[0].split(","))
    balances = changed(point.balances, 0, f"{account},{asset},{available - 1},{frozen + 1}")
    return replace(record, checkpoints=[point._replace(balances=balances)]), Checks.funds_exact


def order_is_accepted_without_funds(record):
    report = next(report for report in numbered(record.accounts[record.poor[0]].reports, Answer)
                  if record.accounts[report.account].requests[report.body.request - 1].quantity == UNAFFORDABLE)
    return with_report(record, report, body=report.body._replace(outcome="accepted")), Checks.nobody_overdraws


def answer_names_another_group(record):
    report = next(report for report in numbered(record.accounts[1].reports, Answer) if report.body.group)
    return with_report(record, report, body=report.body._replace(group=report.body.group + 1)), Checks.one_answer


def cost_wraps_round(record):
    trading = record.accounts[1]
    report = next(report for report in numbered(trading.reports, Answer)
                  if trading.requests[report.body.request - 1].price == 2**62)
    return with_report(record, report, body=report.body._replace(outcome="accepted")), Checks.one_answer


def websocket_gives_another_price(record):
    trading = next(trading for trading in record.accounts.values() if trading.protocol == "websocket")
    report = next(report for report in numbered(trading.reports, Execution) if report.body.beat)
    return with_report(record, report, body=report.body._replace(beat=report.body.beat - 1)), Checks.reports_once


def fix_repeats_a_fill(record):
    account, trading = next(entry for entry in record.accounts.items() if entry[1].fix)
    place = next(place for place, report in enumerate(trading.fix) if report.kind == "fill")
    return with_account(record, account, fix=doubled(trading.fix, place)), Checks.fix_reports_once


def one_groups_trades_swap(record):
    stream = record.layout.names("trades")[-1]
    tail = record.tails[stream]
    first, second = [place for place, (_, row) in enumerate(tail) if matching_group(row) == record.layout.groups][:2]
    for place, other in ((first, tail[second]), (second, tail[first])):
        tail = changed(tail, place, (other[0], f"{place + 1},{place},{other[1].split(',', 2)[2]}"))
    return replace(record, tails={**record.tails, stream: tail}), Checks.one_content_an_id


ALL = (accepted_without_a_majority, bus_loses_a_result, tail_repeats_an_id, one_node_has_other_content, output_is_late,
       cut_off_leader_publishes, read_is_partial, rolled_back_node_is_elected, request_is_answered_twice,
       resend_gets_another_sequence, report_is_lost, trade_is_posted_twice, funds_stay_frozen,
       order_is_accepted_without_funds, answer_names_another_group, cost_wraps_round, websocket_gives_another_price,
       fix_repeats_a_fill, one_groups_trades_swap)


def missed(clean):
    """The names of the planted faults that their check let through."""
    names = []
    for plant in ALL:
        record, check = plant(clean.record)
        checks = Checks(record)
        checks.matcher = clean.matcher  # What the clean record's requests must cause.
        try:
            check(checks)
            names.append(plant.__name__)
        except Breach:
            pass
    return names
