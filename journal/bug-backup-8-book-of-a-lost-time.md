# backup-8: `book --at` printed the backup's book for a time that was lost

Found by a model that tested the operator's tools of 0.5.0.

**How it showed.** After every disk was lost and restored, a time after the backup gave the backup's book, with exit 0.

**Cause.** The start of the next generation was taken as proof that the last had ended where its record did.

**Fix.** A time from a life's last recorded row until the next life is refused, after a forced admission too. The exception is a restore that lost nothing, which shows in the changes' IDs: only a restore that loses data moves them. A flag in the cut was not chosen, since it would not cover restores by 0.5.0.

**Cost.** A later restore that loses data takes away the proof for an earlier one, so the quiet time just before that is refused too.

**Test.** `RecordGapsTest.noBookIsGivenForATimeThatARecoveryMayHaveLost`.
