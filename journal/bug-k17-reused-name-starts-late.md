# K17: a name that was used again started at its last holder's position

Suspected by a model that read the fixes for Kafka, and shown on real brokers by the tests below.

**How it showed.** A publisher read a consumer's position, the consumer was retired, and the publisher then wrote the position down. The next consumer of that name was counted there, and nothing before it was held.

**Cause.** The publisher's writes were unconditional, and a registration cleared nothing.

**Fix.** The publisher notes where each name's [turn](bug-k14-late-copy-retires-a-consumer.md) stands before it reads the names, and writes in that turn. A retirement or registration in between has used the number up.
Kafka takes no condition on a group's offset, so one that the publisher puts back now names no ID, and raises no cursor.
A registration clears the position and any offset of Kestrel's own, which a commit that crossed the retirement may have left. A stock group's own offset stays, since its members go on from it.

A model that tested this reused a name with the commands of 0.3.0, which leave its sighting behind. For a name that such a release has registered, a sighting now counts only with an offset.

**Cost.** One more request in each of the publisher's rounds.

**Tests.** In `KafkaCursorTest`: `aPublishersLateWrite...`, `aNameThatAnEarlierRelease...` and `aCommitThatCrossesARetirement...`.
