# history-3: an expiry was recorded as caused by another account's request

Found by a model that checked clients' records against the promises of 0.5.0.

**How it showed.** The expiry's row had the sequence of an unrelated order, and `trace` listed it among that order's results.

**Cause.** An expiry's result has the last sequence that matching had given.

**Fix.** Under rules 6 the row has no sequence, and `trace` takes an expiry only for the order itself.

**Cost.** None.

**Test.** `RecordedStopsTest.anExpiryNamesNoRequestAsItsCause`.
