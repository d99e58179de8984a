# 1.17: `verify` did not compare parts that end at different IDs

Found by a model that checked the tests of the record of requests.

**How it showed.** Two ledgers have different requests under one ID. If their sealed parts ended at different IDs, no fault was reported.

**Cause.** A part keeps the stream's checksum only at its end. Parts end alike unless a ledger sealed one early, as it does when it has to jump.

**Fix.** `SharedRows` compares the rows of any other two parts that share IDs. The first guess was that this needs a new format, since rows have no IDs. But each account's rows are in the stream's order, and a used
request number or a result's ID shows where the later part begins in the earlier. Both are sorted by account, so it holds one page of each.

**Cost.** `verify` fetches both parts of each such overlap. Where they also start apart, it passes over rows that have no such name: numbering errors, receipts, triggers and censuses.
The running checksum at any later common end covers those.

**Test.** `RequestRecordTest.copiesThatDifferAreFoundOut` and `soAreCopiesWhosePartsNeitherStartNorEndAlike`.
