# A forgotten transfer ID was paid again under a later time of issue

Found by a model that read the fix for [O7](bug-o7-issued-key-refused.md), and then shown on real processes. After 700 deposits to a group that holds 625 keys,
the first was sent again with the present as `--issued`, and paid.

**Cause.** A key that was issued after all forgotten ones skipped the filter. The manual has always required the same time in every retry. But 0.3.0 happened to forgive
any time up to a minute after the key's use, and O7's fix took that minute away.

**Fix.** Under rules 4 every key is looked up. Whatever its time, it is refused if its block of the filter holds it and has at most a sixteenth of its bits set. A new key meets that
with a chance of at most 2^-32. This covers any later time, not just a minute. Giving the minute back would have been O7 again.

**Test.** `RecordsTest.aForgottenKeyIsNotPaidAgainUnderALaterTimeOfIssue`.

**Cost.** One look at the filter for each transfer.

**What rules 4 left open.** A block passes a sixteenth at about 33 keys. By arithmetic, with 48 MB the first blocks do at about 500,000 forgotten keys, and half of them at 1.2 million. There a retry that breaks the rule
can be paid, also within the minute that 0.3.0 forgave. To a full filter it looks exactly like a new key, so in fixed memory one cannot refuse the first and take the second for good.

## Fixed by rules 5

The argument above is sound, but only while a key and its time are two things. The time is now the key's first characters, as in `@1799390000000-wire-17`,
so a retry cannot change it. `--issued` is gone, and rules 5 ignore `issuedMs`. A plain key always meets the filter. A dated one skips it only if it is later than every
dated key in it, which no copy of a forgotten key is. No table changed.

`surelyHolds` stays for a key from before rules 5 that looks dated by chance. To get past it, such a key would need `@`, 13 digits and `-`, a time over a minute after its own use, and a crowded filter.

**A second hole,** found while writing this: a key from the future that the filter mistook for an old one was refused without being used up. Once its time came it skipped the filter,
so a late copy paid what its sender had been told was refused. Such a key is now used up like any other from the future.

**Tests.** `DatedKeysTest`. Its tests of a crowded filter, of keys from the future and of random clocks all failed before the change. `RecordsTest` runs under rules 4 and 5.

**Cost.** A sender that gave `--issued` with plain keys meets the filter's mistakes until it dates its keys: none in the first 4 million with 48 MB.
