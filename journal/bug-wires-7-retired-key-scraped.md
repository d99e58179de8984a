# wires-7: a replica that missed a retirement served `/metrics` to the retired key

Found on real processes by a model that tested clients and guards. The replica had been down during the retirement, and its group had no leader.

**Cause.** Such a replica asks order management about a scrape's key, but asked only about its serial.

**Fix.** It asks about the key's secret too.

**Cost.** A second query for each scrape, while a replica is behind.

**Test.** `ScrapeKeysTest`.
