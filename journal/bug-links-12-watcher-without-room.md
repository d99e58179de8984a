# A drop copy that logged on while a table was full never heard of new orders (links-12)

**Found by** a model that tested the clients and connectors.

**How it showed.** The logon succeeded while `resend_windows` was full. Room was made, and the account entered two orders, had one refused and cancelled one. The drop copy got only the cancel.

**Cause.** Without room, order management did not mark the account as watched, but still answered that it had.

**Fix.** The query that starts a watcher's session now also says whether the account is marked. If not, the gateway closes the session as `unavailable`, as it does a trader's, and the watcher tries again.

**Test.** `TraderPortTest.aWatcherOfAnAccountThatHasNoRoomIsSentAwayUntilThereIsSome`.

**Cost.** An account that has no room to trade cannot be watched either.

**Not chosen.** A watcher needs no resend window, so it could get in while only those are full. But the table of accounts can be full too, so the refusal is needed anyway. Having the command fail would work only under rules 6, while a query needs no new rules.
