# A restore let an ousted client back in

Found by a model that tested restores. B had taken over from A. After the restore A reconnected first, without asking to take over, and B was `superseded`.

**Cause.** A restore may lose the latest login, so the first one after it was accepted from any client.

**Fix.** From rules 4 on, that does not hold for the client that the account knows to be ousted, nor for one whose stream ID is from before the
latest login that was kept. A session gets no ID beyond the login that ends it, and clients of every release send theirs, so this needs no list of old clients.

If the restore has lost the take-over itself, the ousted client is the latest known, and may return first. The account then keeps the report number that it brought from before the
restore. A client that brings a higher one had ousted it, and does so again.

**Wrong first.** That compared stream IDs. A model that tested it found that a client which has just caught up holds an ID from before its own login, so the ousted one won.

**Tests.** In `SessionsTest`: `aRestoreDoesNotLetTheOustedClientBackIn`, `aRestoreTellsEarlierClientsFromOneWhoseLoginItHasLost`, `aTakeOverThatARestoreHasLostStandsWhoeverReturnsFirst`
and `aHigherStreamIdShowsNoTakeOver`.

**Limits.** What the clients hold is the only evidence that outlives the loss. If the account had no report after a lost take-over, or the loss was a forced admission, the first to return stays.
A later client that was still catching up on reports which its predecessor had is told `superseded`, and must take over again. A client that gives no stream ID is known as an earlier one only if it was the last ousted.
`SessionsTest.aLostTakeOverStandsThoughNoReportHasFollowedIt` is expected to fail. So is `aLostTakeOverStandsThoughOnlyAStreamIdShowsIt`, which the first fix passed.

A model that tested this fix found one more open case. A successor that had just caught up, and had no heartbeat yet, holds a stream ID from before the ousted client's last login.
After the restore it is refused as superseded, even if it returns alone. `aSuccessorThatHadOnlyJustCaughtUpReturnsAfterARestore` is expected to fail.
Giving the last report of a catch-up the login's ID would narrow this, and was only considered on paper. One report could then come with two `stream_id`s, and a client that is still catching up would be no better off.
