# lobby-1: a guest's IDs are used twice after a restore of a backup of 0.5.0

Found by a model that tested [the fix of D30](bug-d30-guests-ids-used-twice.md).

**How it shows.** On 0.5.0, register a consumer of a `publish` key's stream and take a backup. Upgrade, and publish IDs 1 to 10. Then run `restore --bus-lost`, `up` and `repair-bus`. IDs 1 to 10 are confirmed again.

**Cause.** `ConsumerCopy.step` took a bus that has any guest's stream for one that remembers their ends. An empty bus has the stream as soon as it adopts the consumer's name from `oms-1`.

**Fix.** Only a stream that has had a message counts. There is no cost.

**Test.** `GuestConsumerTest.norWhenTheBackupIsThePreviousReleases...`, which got ID 1 twice without the fix.
