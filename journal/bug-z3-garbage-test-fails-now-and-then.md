# Z3: the garbage test failed now and then

Found by CI: `OrderGarbageTest` saw 632 bytes for a batch, and its limit is 512.

**Cause.** The test takes the least of eight batches. A quiet batch took 456 or 504 bytes, and in the burst workload only one of the eight is quiet, since the others
grow a buffer. So any stray allocation in that batch failed the test. When strays come changes with the compiler's thresholds; their source was not traced.

Of those bytes, 376 to 424 were the reading of one receipt. Since a receipt has had a second version, the reflective codec reads it twice, with a reader for each section.

**Fix.** `Receipt.read` reads the four numbers itself. The test and its limit are unchanged.

| Twelve values of `-XX:CompileThresholdScaling` from 0.5 to 7, 108 runs | Usual | Worst |
| --- | --- | --- |
| Before | 456 or 504 | 584 |
| After | 120 | 248 |

**Options.** A higher limit, or more batches, would have loosened the test.

**Wrong guesses.** Escape analysis: turning it off costs only 48 bytes. The `split` in `Streams.source`: it is not on this path.

**Test.** `ReceiptTest.readingMakesNoObjectButTheReceipt`, which sees 455 bytes with the codec.
