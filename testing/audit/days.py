"""Ends days in the middle of a run, by asking for statements in a zone whose midnight is now."""

import math
import time
from datetime import datetime, timedelta, timezone

from cluster import unguarded
from record import Day

DAY_S = 86_400
ACCOUNT = 2


class Days:
    def __init__(self, cluster, treasurer, record):
        self.cluster, self.treasurer, self.record = cluster, treasurer, record

    def end(self, away):
        deposit = self.treasurer.transfer(f"without-{away}", ACCOUNT, 0, 12_345)
        midnight = math.ceil(time.time())
        zone = timezone(timedelta(seconds=(DAY_S // 2 - midnight) % DAY_S - DAY_S // 2))
        last_second = datetime.fromtimestamp(midnight - 1, zone).isoformat()
        self.record.days.append(Day(away, last_second[:10], last_second[19:], deposit, [], []))
        time.sleep(midnight + 0.1 - time.time())
        self.print_again(self.record.days[-1])

    def print_again(self, day):
        day.printed.append(self._statement(day.date, day.zone))

    def close_out(self):
        for day in self.record.days:
            self.print_again(day)
            day.next_day.extend(self._statement(datetime.fromisoformat(day.date).date() + timedelta(1), day.zone)[1])

    def _statement(self, date, zone):
        done = self.cluster.attempt("statement", "--account", ACCOUNT, "--date", date, f"--zone={zone}")
        return done.returncode, unguarded(done.stdout).splitlines()[1:], done.stderr
