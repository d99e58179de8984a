# vault-5: after a forced admission, `status` says "could be promoted", but `promote` fails

**Open.** Found by a model that tested the fixes to sites and recovery. No fix was tried, and it has no test, for lack of time.

**To stage it.** With a standby, admit a survivor of order management that lacks a halt. `status` then says "could be promoted; its ledger cannot be filled". `promote` writes the promotion into the file, and fails with `Recorder$OtherStream`.

**Cause, from reading.** `FarRecord.flaw` compares only IDs, so the keeper marks its new copy as promotable, and the later failure does not take that back. Its record of requests is still in the lost life.
