# One key pushed everyone's reports out (D4, 1.21, 2.14)

**Found by** a model that read the manual and the journal.

**How it showed.** Before a simulated leader, an account whose share was 150,000 requests in 10 s got 285,527 through by sending them late.

**Cause.** A share forgives a debt of over 0.2 s, which is safe while a round is 8 KiB. Late requests count for a 64th of their size, so their rounds were 512 KiB, and most of each was forgiven.

**Fix.** Late requests are cheap, and get long turns, only as far as the account has requests saved up.

**Test.** `SubmitterTest.lateRequestsGiveAnAccountNoMoreThanItsShare`.

**Cost.** An account that has used up its burst clears late requests at its steady rate, and its cancels wait behind them. Each round reads the clock once more.

**Left open.** Reports are trimmed by size, and shares count requests.

- A broker's key has the share of 32 accounts, so it turns 1 GiB over in about 40 s. `SubmitterTest.aBrokerNeedsMinutesToPushOthersReportsOut` is expected to fail.
- By arithmetic, client order IDs of 64 characters triple an account's reports, and it then needs under 2 minutes.

| Option | Why it was not built |
| --- | --- |
| Keep reports for 15 minutes, whatever their size | A broker's 447,000 requests a second would need 26 GB on each replica. A stream's budget is 10 GiB, so one key could stop the venue |
| Count bytes, and give a broker one account's share | It withdraws the promised rates: a broker would get a 32nd of its own, and an account with long IDs a third |
| Trim each key's reports by themselves | It is the only way to keep both promises. But a stream loses only its start, and cursors, snapshots and backups rest on that |
