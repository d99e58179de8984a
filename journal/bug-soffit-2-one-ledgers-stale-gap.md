# soffit-2: one ledger's stale gap takes rows out of a finished day

Found on real processes by a model that tested the fix of [truss-4](bug-truss-4-a-gap-in-the-middle-of-a-backup.md), which brought it in. Both ledgers had a gap. One was mended, and an older backup was restored before the other had copied the rows.
The day was printed with them. The mended ledger then lost its database, and `restore --record-only` left them out, so the day lost a withdrawal. This breaks LED-11.

**Cause, by reading.** A restore files each ledger's own gap as `unproved`, even if another has the rows. `GivenUpRows` takes one such gap for proof that no statement had them.

**Fix.** The fix of truss-4 is reverted. It had only traded one rare wrong statement for another.

**Test.** None of its own. The tester's script passed on the code from before that fix.
