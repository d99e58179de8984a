# X3: a commit with an old leader epoch held the trim

Found by a model that tested release 0.4.0 with a consumer that repeats its first commit's leader epoch, as some clients do.

**How it showed.** After a clean restart of the broker the cursor stayed at ID 450 of 907. Once the consumer stopped, its offset was moved from 911 back to 454.

**Cause.** The fix of [K1](bug-k1-offset-means-another-id.md) counted an offset only as far as the end of the epoch that came with it.

**Fix.** Epochs are no longer looked at, since [no offset gets a later ID](kafka-offsets.md). Capping only after a detected loss would have kept the mechanism, and a loss of nothing but fences cannot be detected.

**Test.** `KafkaLostOffsetsTest.aNewLeaderEpochWithNoLoss...`. The figures above are from the same steps on the old code, with real processes.
