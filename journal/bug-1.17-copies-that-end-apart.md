# 1.17: `verify` does not compare parts that end at different IDs

**Open.** Found by a model that checked the tests of the record of requests.

**How it shows.** Two ledgers have different requests under one ID. If their sealed parts end at different IDs, no fault is reported.

**Cause.** A part keeps the stream's checksum only at its end. Parts end alike unless a ledger sealed one early, as it does when it has to jump.

**No fix was tried.** Rows have no IDs, so comparing them works only where one part contains the other. Parts that merely overlap need checksums within each, which changes the files' format.

**Test.** `RequestRecordTest.copiesThatDifferAreFoundOut` passes where parts end alike, and is expected to fail where they do not.
