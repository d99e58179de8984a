# JN-9: a flipped bit is sealed into the record, and `verify` passes

Found by a model that read the sealing while it [tried to make that cheaper](taking-work-off.md).

**How it showed.** A file with one wrong price and right checksums, as a flip in the sealer's memory leaves it, passed the comparison of three ledgers. Readers got that row from one ledger in three.

**Cause.** A file's checksums are made from what was written. Parts that ended alike were compared only by the stream's checksum, which is copied from the spool.

**Fix.** Before a part is installed, its spool is read a second time, and each column is compared with what the files give back (`SealCheck`). If they differ, the spool stays and is sealed again.
For parts that are sealed already, a ledger now tells `verify` its files' checksums, and the rows of any two parts with other bytes are compared.

Hashing the rows on their way to the writer would be cheaper, but would miss a flip in the index or the sort.

**Cost.** Sealing takes twice the processor time: 4.5 s for 2.2 million requests, where 0.7.0 took 2.3 s (one run each, on four crowded cores). No order waits for it. It was not run at the peak.

**Test.** `FlippedRowTest`.
