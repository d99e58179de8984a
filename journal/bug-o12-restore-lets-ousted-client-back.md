# A restore let an ousted client back in

Found by a model that tested restores. B had taken over from A. After the restore A reconnected first, without asking to take over, and B was `superseded`.

**Cause.** A restore or a forced admission (N4) may lose the latest login, so the first one after it was accepted from any client.

**Wrong first.** Rules 4 guess who was last from what the clients hold. The first guess compared stream IDs, but a client that has just caught up holds one from before its own login, so
the ousted one won. The second compared report numbers, and refused a stream ID from before the latest login that was kept. Models that tested it found three holes: no report had followed
the lost take-over; the loss was a forced admission; and a successor that had just caught up was refused even if it returned alone. No third guess can work. In the first case, the two clients' logins are the same
whichever of them was last.

**Fix.** From rules 5, nobody guesses. After either recovery an account refuses every login that does not take over, until one does. That includes accounts with no login on record, since all of theirs may be lost.
The guesses remain only so that old logs replay, and for a restored backup of rules 4 until it has started rules 5.

**Cost.** Each Java `Trader` ends as `superseded` after such a recovery, and its program must connect anew. So must a binary or WebSocket client that reconnects without taking over. FIX always takes over.
That also ended `load` at a forced admission, which `RepairTest` showed. A program that alone uses its accounts, as `load` does, now says so with `withRetaking`.

**Tests.** `RecoveredSessionsTest`, whose eight cases under rules 5 were seen to fail before. They replace three tests that were expected to fail, and that asked for a right guess.
