# manuals-2: compressed Kafka fills an API's heap

Found by a model that checked 0.7.0 against other projects' manuals.

**How it showed.** With `compression.type=zstd`, an API with room for 16 readers died at the 14th. Each held 62,000 records.

**Cause.** A fetch's limit is on the bytes as stored. `LeaderLog` unpacked a whole answer at once, into records of 270 bytes each.

**Fix.** The answer stays packed, and each page ends with the batch that brings it to 4,096 records. A publisher bounds a batch before compression, so a reader holds no more than it would without.
Dropping the rest of an answer would be simpler, but would fetch the same megabyte many times. Ledgers and Java consumers use the same reader.

**Test.** `KafkaSearchTest.aFetchOfCompressedBatchesIsUnpackedAFewAtATime`.
