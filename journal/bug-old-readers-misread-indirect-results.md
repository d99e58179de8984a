# Readers of 0.4.0 misread results that no request had caused

Found by a model that ran the consumer of 0.4.0's manual against two groups of order management.

**Cause.** A stop's fill, an expiry, an auction's fill and an operator's cancel need a lag for their own group. It was written with the addressees, before the result's fields.
0.4.0 ignores the bit that announced it, and so read every field one place late, with no error.

**Fix.** The lag is an added field at the end of `Result`, where older readers pass over it. `FlatResult` declines such a result and the plain decoder takes it. That cost was not measured.

**Options.** An upgrade step was written first. It left wrong data to anyone who missed it.

**Test.** `MarketsTest.aResultThatNoRequestCausedKeepsTheLayoutThatOlderReadersKnow`.
