# A restore let an ousted client back in

Found by a model that tested restores. B had taken over from A. After the restore A reconnected first, without asking to take over, and B was `superseded`.

**Cause.** A restore may lose the latest login, so the first one after it was accepted from any client.

**Fix.** From rules 4 on, that does not hold for the client that the account knows to be ousted, nor for one whose stream ID is from before the
latest login that was kept. A session gets no ID beyond the login that ends it, and clients of every release send theirs, so this needs no list of old clients.

If the restore has lost the take-over itself, the ousted client is the latest known, and may return first. The account then keeps the stream ID that it brought from before the
restore. A client that brings a higher one had ousted it, and does so again.

**Tests.** In `SessionsTest`: `aRestoreDoesNotLetTheOustedClientBackIn`, `aRestoreTellsEarlierClientsFromOneWhoseLoginItHasLost` and `aTakeOverThatARestoreHasLostStandsWhoeverReturnsFirst`.

**Limits.** The stream ID is the only evidence that outlives the loss. A client that gives none is known only as the last ousted one. A later client that was still reading
reports from before its predecessor's last is told `superseded`, and must take over again. After a forced admission IDs do not leap, so the first to return stays.
