# A ledger that could not write served none of its record of requests

A lead of a model that tested the record. The model that fixed it staged it with a part that cannot be sealed.

**How it showed.** Every question was answered with "it has yet to read" its folder, although the files were sound and might be the only copy within reach.

**Cause.** After a failure the recorder loads the shelf again, and readers waited for that. But loading syncs and seals, so it failed too.

**Fix.** At each failure the recorder lists the files as for a stopped ledger, and readers get that view until a load succeeds. It does so on its own thread, since nobody else deletes spools: a reader's own
listing could miss a part while it is sealed. A shelf whose folder is missing, or that does not match the stream, gets no such view.

**Cost.** A failing ledger reads its spools once more each second.

**Test.** `RecorderTest.aCopyThatCannotWriteStillGivesWhatItHas`.
