# C1: a request had a second outcome in the record after a failover

Found by a cluster test, which was then loosened. A model that [checked the loosened tests](replaced-tests.md#what-was-looser-in-050) staged it again.

**How it showed.** After a failover a gateway resends all that has had no answer. For each request from before the account's latest 64, `requests` printed a second row, with `too_old`.

**Cause.** Order management has forgotten such a request's terms. It cannot tell an unchanged resend, which the record leaves out, from another request under that number, which it must keep.

| Option | Why not, or why |
| --- | --- |
| Order management records no `too_old` | A program that starts again at number 1 would leave no trace of its orders, which is just what gets disputed |
| The gateway marks its resends | Clients resend too, through another gateway |
| Sealing drops a row whose original is in the same part | The original may be in an earlier one, and two releases would make different files from one stream |
| **The reader compares the row with its original** | Chosen. It is exact, and mends what 0.5.0 has recorded |

**Fix.** `LateResends`. At the first `too_old` row of a part, it reads back until it has the originals. A row stays if its terms differ, or if the record lacks the original.

**Cost.** Only for ranges with such rows: two more scans of the account's rows in that part, and one of each part back to the original. The files keep the rows, so SQL must leave out numbering errors, as the manual's query now does.

**Test.** `RequestRecordTest.givesARequestOneOutcomeHoweverLateItIsSentAgain`. `RecordedRequestsTest` has lost its filter.
