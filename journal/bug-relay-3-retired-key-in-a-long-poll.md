# relay-3: on Kafka, a retired read key was given a trade from after its retirement

Found by a model that tested clients and connectors. A call of `/v1/messages` that has waited checks its key again, but that looked only for the key's own revocation.

**Fix.** Every check of a key in the API also looks for the retirement of its secret, in the same list.

**Test.** `HttpConsumerTest.keysNamesAndPlacesAreCheckedAndARestoreLeavesAGapOnKafka`.
