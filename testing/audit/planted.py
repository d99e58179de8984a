"""Faults planted in copies of a clean record, to show that the checks can fail."""

from dataclasses import replace

import conduct
import markets
import money
import restores
import statements
from checks import Breach, Checks, numbered
from layout import CHANGES, RESULTS, TRADES, matching_group
from record import Answer, Execution, Hold, Record, Window
from trader import UNAFFORDABLE
from venue import EVERY, PROBED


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


def with_ledger(record, stream, change):
    return replace(record, ledgers={**record.ledgers, ("ledger-2", stream): change(record.ledgers["ledger-2", stream])})


def with_first(record, field, condition=lambda item: True, **fields):
    """Changes the first item of one of the record's lists that meets the condition."""
    items = getattr(record, field)
    place = next(place for place, item in enumerate(items) if condition(item))
    return replace(record, **{field: changed(items, place, items[place]._replace(**fields))})


def with_changes(record, change):
    return replace(record, tails={**record.tails, CHANGES: change(record.tails[CHANGES])})


def with_fix(record, kind, change):
    account, trading = next(entry for entry in record.accounts.items() if entry[1].fix)
    place = next(place for place, report in enumerate(trading.fix) if report.kind == kind)
    return with_account(record, account, fix=changed(trading.fix, place, change(trading.fix[place])))


def with_field(row, place, change):
    fields = row.split(",")
    return ",".join(changed(fields, place, str(change(fields[place]))))


def with_statement(record, kind, column, change):
    place = next(place for place, line in enumerate(record.statements) if f",{kind}," in line)
    return replace(record, statements=changed(record.statements, place,
                                              with_field(record.statements[place], column, change)))


def first_execution(record, account, kind):
    return next(report for report in numbered(record.accounts[account].reports, Execution) if report.body.kind == kind)


def last_transfer(tail):
    return max(place for place, (_, row) in enumerate(tail) if ",transferred," in row)


def accepted_without_a_majority(record):
    window = next(window for window in record.cut_off if window.group == record.layout.names("matching")[-1])
    trading = record.accounts[1]
    report = next(report for report in numbered(trading.reports, Answer)
                  if report.body.group == record.layout.groups
                  and trading.requests[report.body.request - 1].instrument != EVERY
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


def useless_elections_hide_a_stall(record):
    elected, node, _ = min(election for election in record.elections if election[0] > record.faults[0][0])
    stalled = {stream: [(max(at, elected + 10) if at > elected else at, highest) for at, highest in progress]
               for stream, progress in record.ledger_progress.items()}
    useless = [(elected + second, node, 900 + second) for second in range(1, 10)]
    return (replace(record, ledger_progress=stalled, elections=[(elected, node, 900), *useless], faults=record.faults[:1],
                    pauses=[]), Checks.output_resumes)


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
    return with_ledger(record, TRADES, lambda rows: doubled(rows, 99)), Checks.trades_posted_once


def funds_stay_frozen(record):
    point = record.checkpoints[0]
    account, asset, available, frozen = map(int, point.balances[0].split(",")[:4])
    balances = changed(point.balances, 0, f"{account},{asset},{available - 1},{frozen + 1}")
    return replace(record, checkpoints=[point._replace(balances=balances)]), Checks.funds_exact


def order_is_accepted_without_funds(record):
    report = next(report for report in numbered(record.accounts[record.poor[0]].reports, Answer)
                  if (request := record.accounts[report.account].requests[report.body.request - 1]).action == "new"
                  and request.quantity == UNAFFORDABLE)
    return with_report(record, report, body=report.body._replace(outcome="accepted")), Checks.nobody_overdraws


def answer_names_another_group(record):
    report = next(report for report in numbered(record.accounts[1].reports, Answer)
                  if report.body.group and record.accounts[1].requests[report.body.request - 1].instrument != EVERY)
    return with_report(record, report, body=report.body._replace(group=report.body.group + 1)), Checks.one_answer


def cost_wraps_round(record):
    trading = record.accounts[1]
    report = next(report for report in numbered(trading.reports, Answer)
                  if (request := trading.requests[report.body.request - 1]).action == "new"
                  and request.price == 2**64 // 5 + 1)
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


def fill_is_settled_in_ticks_and_lots(record):
    point = record.checkpoints[-1]
    short = with_field(point.balances[0], 2, lambda available: int(available) + 1000 * 9)
    return replace(record, checkpoints=[point._replace(balances=changed(point.balances, 0, short))]), Checks.funds_exact


def balance_shows_other_decimals(record):
    point = record.checkpoints[-1]
    row = with_field(point.balances[0], 6, lambda amount: amount.replace(".", ""))
    return replace(record, checkpoints=[point._replace(balances=changed(point.balances, 0, row))]), money.exact_legs


def leg_has_another_amount(record):
    return with_statement(record, "buy", 10, lambda amount: amount + "1"), money.exact_legs


def leg_is_in_another_asset(record):
    return with_statement(record, "sell", 1, lambda asset: (int(asset) + 1) % 3), money.exact_legs


def statement_closes_one_unit_off(record):
    closing = [with_field(line, 12, lambda units: int(units) + 1) if line.startswith("1,0,") and ",closing," in line
               else line for line in record.statements]
    return replace(record, statements=closing), money.statements_equal_balances


def transfer_is_published_twice(record):
    return with_changes(record, lambda tail: doubled(tail, last_transfer(tail))), money.transfers_once


def transfer_is_not_published(record):
    return with_changes(record, lambda tail: without(tail, last_transfer(tail))), money.transfers_once


def repeated_transfer_gets_another_answer(record):
    refused = record.transfers[0]._replace(applied=False)
    return replace(record, transfers=[refused, *record.transfers]), money.transfers_once


def changes_skip_an_id(record):
    return with_changes(record, lambda tail: without(tail, 9)), Checks.one_content_an_id


def ledger_lacks_a_change(record):
    return with_ledger(record, CHANGES, lambda rows: without(rows, 9)), money.transfers_once


def rebuilt_ledger_lacks_trimmed_trades(record):
    return with_ledger(record, TRADES, lambda rows: rows[100:]), money.one_disk_loses_nothing


def websocket_gives_another_trade_id(record):
    report = first_execution(record, 3, "fill")
    return with_report(record, report, stamp=report.stamp._replace(trade_id="1-1-0")), money.one_time_and_id


def report_gives_another_fee(record: Record) -> tuple:
    report = first_execution(record, 1, "fill")
    return with_report(record, report, body=report.body._replace(fee=report.body.fee + 1)), money.averages_exact


def fix_gives_another_time(record):
    return (with_fix(record, "fill", lambda report: report._replace(
        stamp=report.stamp._replace(time_ms=report.stamp.time_ms + 1))), Checks.fix_reports_once)


def fix_average_has_too_many_digits(record):
    return with_fix(record, "fill", lambda report: report._replace(average=f"{float(report.average):.20f}")), \
        Checks.fix_reports_once


def market_data_gives_another_time(record):
    *trade, stamp = record.prints[0]
    return replace(record, prints=[(*trade, stamp._replace(time_ms=stamp.time_ms + 1))]), money.one_time_and_id


def old_client_is_sent_a_time(record):
    report = first_execution(record, 7, "fill")
    return with_report(record, report, stamp=report.stamp._replace(time_ms=1)), money.one_time_and_id


def amend_forgets_the_fills(record):
    report = next(report for report in numbered(record.accounts[1].reports, Execution)
                  if report.body.kind == "amended" and report.body.filled)
    body = report.body._replace(open=report.body.open + report.body.filled)
    return with_report(record, report, body=body), conduct.amend_keeps_its_total


def fix_fills_past_order_qty(record):
    return (with_fix(record, "fill", lambda report: report._replace(filled=report.total + 1, open=0)),
            conduct.amend_keeps_its_total)


def amend_freezes_only_its_new_terms(record):
    return replace(record, holds=[Hold(1, [(100, 10), (50, 20)], 50 * 20 * 10)]), conduct.amend_freezes_what_it_lacks


def amend_changes_the_average(record):
    report = next(report for report in numbered(record.accounts[1].reports, Execution)
                  if report.body.kind == "amended" and report.body.improvement)
    return with_report(record, report, body=report.body._replace(improvement=0)), money.averages_exact


def cut_stops_the_output(record):
    return replace(record, cuts=[Window(0, 6, "oms-1")]), conduct.unreachable_leader_gives_way


def cancel_all_leaves_an_order(record):
    trading = record.accounts[1]
    report = next(report for report in numbered(trading.reports, Execution)
                  if report.body.cause and trading.requests[report.body.cause - 1].instrument == EVERY)
    return (with_account(record, reports=without(trading.reports, trading.reports.index(report))),
            conduct.cancel_all_takes_everything)


def disconnect_leaves_an_order(record):
    return with_first(record, "clearings", left=record.clearings[0].orders[:1]), conduct.disconnects_cancel


def disconnects_cancel_is_not_published(record):
    clearing = record.clearings[0]
    gone = f",cancelled,{PROBED[0]},{clearing.account},{clearing.orders[0]},"
    tails = {stream: [entry for entry in tail if gone not in entry[1]] for stream, tail in record.tails.items()}
    return replace(record, tails=tails), conduct.disconnects_cancel


def revoked_key_logs_on(record):
    return replace(record, revoked=[*record.revoked, ("at the end", "port", "logged on")]), conduct.revocation_holds


def greedy_key_takes_the_whole_table(record):
    greed = record.greed[0]
    return (with_first(record, "greed", outcomes={**greed.outcomes, "accepted": greed.capacity}),
            conduct.greedy_key_gets_its_share)


def bystander_waits_for_the_flood(record):
    trading, (start, end) = record.accounts[1], record.greed[0].spell
    report = next(report for report in numbered(trading.reports, Answer)
                  if trading.created[report.body.request - 1] > start)
    return with_report(record, report, at=end), conduct.greedy_key_gets_its_share


def leader_replays_after_its_election(record):
    start = record.restarts[0].start
    late = {stream: [(at + 5 * (at > start), highest) for at, highest in progress]
            for stream, progress in record.ledger_progress.items()}
    return replace(record, ledger_progress=late), Checks.output_resumes_after_restart


def one_id_is_paid_in_each_group(record):
    rival = next(rival for rival in record.rivals
                 if any(transfer.key == rival.key and transfer.applied for transfer in record.transfers))
    stream = f"changes-{record.layout.group_of(rival.account)}"
    at, last = record.tails[stream][-1]
    number, _, time_ms, after_trade = last.split(",")[:4]
    row = (f"{int(number) + 1},{number},{time_ms},{after_trade},1,transferred,"
           f"{rival.account},{rival.asset},{rival.units},{rival.key}")
    ledgers = {place: rows for place, rows in record.ledgers.items() if place[1] != stream}
    tails = {**record.tails, stream: [*record.tails[stream], (at, row)]}
    return (replace(record, tails=tails, ledgers=ledgers, transfers=[*record.transfers, rival._replace(applied=True)]),
            money.transfers_once)


def cancel_all_passes_an_earlier_cancel(record):
    return (replace(record, held_sweeps=[("cancel_all", ["accepted"]), *record.held_sweeps[1:]]),
            conduct.cancel_all_is_final)


def order_fills_after_cancel_all(record):
    trading = record.accounts[1]
    early = [report._replace(at=report.at - 10) for report in trading.reports]
    return with_account(record, reports=early), conduct.cancel_all_is_final


def trade_is_listed_before_its_deposit(record):
    lines = list(record.statements)
    place = next(place for place, line in enumerate(lines) if ",deposit," in line
                 and lines[place + 1].split(",")[4] in ("buy", "sell"))
    lines[place:place + 2] = lines[place + 1], lines[place]
    return replace(record, statements=lines), statements.in_applied_order


def day_closes_without_a_deposit(record):
    day = record.days[0]
    short = 0, [line for line in day.printed[-1][1] if day.deposit.key not in line], ""
    return with_first(record, "days", printed=[short] * 3), statements.finished_days_are_whole


def finished_day_changes(record):
    printed = record.days[0].printed
    return (with_first(record, "days", printed=[(0, without(printed[-1][1], 1), ""), *printed[1:]]),
            statements.finished_days_are_whole)


def with_restore(record, **fields):
    return replace(record, restore=record.restore._replace(**fields))


def restore_comes_up_open(record):
    return with_restore(record, outcomes=["accepted", *record.restore.outcomes[1:]]), restores.comes_up_safe


def restore_revives_a_key(record):
    return (with_restore(record, revoked=[*record.restore.revoked, ("restored", "port", "logged on")]),
            restores.comes_up_safe)


def restore_uses_an_id_again(record):
    fresh = {**record.restore.fresh, RESULTS: record.restore.lost[RESULTS]}
    return with_restore(record, fresh=fresh), restores.ids_are_new


def restore_drops_a_ledgers_row(record):
    after = {**record.restore.after, ("ledger-2", TRADES): without(record.restore.after["ledger-2", TRADES], 9)}
    return with_restore(record, after=after), restores.record_goes_on


def admission_revives_a_key(record):
    revoked = [*record.admission.revoked, ("admitted", "port", "logged on")]
    return replace(record, admission=record.admission._replace(revoked=revoked)), restores.admission_revives_no_key


def fee_comes_before_its_trade(record: Record) -> tuple:
    lines = list(record.statements)
    place = next(place for place, line in enumerate(lines) if ",fee," in line)
    lines[place - 1:place + 1] = lines[place], lines[place - 1]
    return replace(record, statements=lines), statements.in_applied_order


def market_without(record: Record, **fields: str) -> Record:
    reports = {account: [report for report in own if not fields.items() <= report.items()]
               for account, own in record.market.reports.items()}
    return replace(record, market=record.market._replace(reports=reports))


def order_outlives_its_expiry(record: Record) -> tuple:
    return market_without(record, reason="expired"), markets.rules_hold


def seller_is_not_told_of_a_bust(record: Record) -> tuple:
    return market_without(record, type="busted", side="sell"), markets.busts_undo_once


def watcher_gets_a_report_twice(record: Record) -> tuple:
    watched = {**record.market.watched, 1: doubled(record.market.watched[1], 9)}
    return replace(record, market=record.market._replace(watched=watched)), markets.watchers_see_all


def drop_copy_loses_a_report(record: Record) -> tuple:
    copied = {**record.market.copied, 1: without(record.market.copied[1], 9)}
    return replace(record, market=record.market._replace(copied=copied)), markets.watchers_see_all


def small_order_is_accepted(record: Record) -> tuple:
    listing = [(step, ["accepted"] if seen == ["refused too_small"] else seen, expected)
               for step, seen, expected in record.listing]
    return replace(record, listing=listing), markets.listing_follows_the_manual


ALL = (accepted_without_a_majority, bus_loses_a_result, tail_repeats_an_id, one_node_has_other_content, output_is_late,
       cut_off_leader_publishes, read_is_partial, rolled_back_node_is_elected, request_is_answered_twice,
       resend_gets_another_sequence, report_is_lost, trade_is_posted_twice, funds_stay_frozen,
       order_is_accepted_without_funds, answer_names_another_group, cost_wraps_round, websocket_gives_another_price,
       fix_repeats_a_fill, one_groups_trades_swap, fill_is_settled_in_ticks_and_lots, balance_shows_other_decimals,
       leg_has_another_amount, leg_is_in_another_asset, statement_closes_one_unit_off, transfer_is_published_twice,
       transfer_is_not_published, repeated_transfer_gets_another_answer, changes_skip_an_id, ledger_lacks_a_change,
       rebuilt_ledger_lacks_trimmed_trades, websocket_gives_another_trade_id, fix_gives_another_time,
       fix_average_has_too_many_digits, market_data_gives_another_time, old_client_is_sent_a_time,
       amend_forgets_the_fills, fix_fills_past_order_qty, amend_freezes_only_its_new_terms, cancel_all_leaves_an_order,
       disconnect_leaves_an_order, disconnects_cancel_is_not_published, revoked_key_logs_on,
       greedy_key_takes_the_whole_table, bystander_waits_for_the_flood, amend_changes_the_average,
       cut_stops_the_output, leader_replays_after_its_election, one_id_is_paid_in_each_group,
       cancel_all_passes_an_earlier_cancel, order_fills_after_cancel_all, trade_is_listed_before_its_deposit,
       day_closes_without_a_deposit, finished_day_changes, restore_comes_up_open, restore_revives_a_key,
       restore_uses_an_id_again, restore_drops_a_ledgers_row, admission_revives_a_key, useless_elections_hide_a_stall,
       fee_comes_before_its_trade, order_outlives_its_expiry, seller_is_not_told_of_a_bust, watcher_gets_a_report_twice,
       drop_copy_loses_a_report, small_order_is_accepted, report_gives_another_fee)


def missed(clean, breached):
    """The names of the planted faults that their check let through. One that had already failed shows nothing."""
    names = []
    for plant in ALL:
        try:
            record, check = plant(clean.record)
            if check in breached:
                names.append(f"{plant.__name__} (not tried)")
            elif not _catches(check, record, clean):
                names.append(plant.__name__)
        except Exception as error:
            names.append(f"{plant.__name__} (could not be tried: {error!r})")
    return names


def _catches(check, record, clean):
    checks = Checks(record)
    checks.inputs, checks.matcher = clean.inputs, clean.matcher  # What the clean record's requests must cause.
    try:
        check(checks)
    except Breach:
        return True
    return False
