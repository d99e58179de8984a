# ferry-4: after Kafka lost its tail, a registered consumer got 403 `not_registered`

Found by a model that tested the readers under faults. The API refused on the word of Kafka's copy of the names, which a leader writes again only some seconds after such a loss.

**Fix.** If the copy lacks the name, or has another registration, the API has a leader confirm the names before it refuses. Until one has, the answer is 503. `/v1/streams` does the same before it leaves out `committed_id`.

An API's key may not read the sender's log, so it asks through Kafka, as a consumer without a key does.

**Cost.** A call with a name that really is not registered waits for the leader's next look at Kafka.

**Test.** `KafkaLostNamesTest.aConfirmedDescriptionHasANameThatKafkaHasLost`. That the API uses it was checked with the finder's script.
