# New transfer IDs with a time of issue were refused as old

Found by a model that sent 100,000 deposits to a group with little `record_bytes`. From about the 35,000th, some were refused.

**Cause.** A key skipped the filter only if it was issued a minute after the last *use* of a forgotten key. Once the table turned over within a minute, none was.

**Fix.** From rules 4 on, a key is forgotten under its own time of issue. Only a key that came without one keeps the minute's allowance.

**Test.** `RecordsTest.keysWithATimeOfIssueGoOnHoweverQuicklyTheTableTurnsOver`.

**Cost.** 8 bytes a held key. It also let a retry with a later time through: see [O23](bug-o23-later-time-paid-twice.md).

**What rules 4 left open.** If the table turns over within a minute and also gets keys without a time, or from a fast clock, new keys still meet the filter. They are then refused as often as
keys without a time are: none in the first 4 million with 48 MB. The refusal moves no funds and names its cause, and more `record_bytes` ends it.

A copy of such a key may name any time in the minute after its use, just as a new key does. Refusing every copy and no new key therefore means knowing all such
keys of the last minute exactly. Nothing bounds their number, so in fixed memory one of three things must give: a new key with a time, a new key without, or paying once.
These options were worked through on paper, and each is worse than the bug:

| Option | Why not |
| --- | --- |
| Trust that a key without a time never returns with one | A retry that adds a fast clock's time would be paid twice |
| Keep such keys in the table for their minute, and refuse more of them | This closes it. But transfers have no time by default, and a bulk load would be refused in bulk past a table a minute, which is about 30,000 on the smallest node, even with an empty filter |
| The same, only while keys with a time are in use | The first of those still meets the filter, and then fails somebody else's bulk load |
| The same, only once the filter is dense | It can become dense within the minute that is already in doubt |
| A second filter for that minute | It fills as the first does. The test's 15,000 keys would have 34 bits each if they had all of its room |

## Rules 5

With [the time inside the key](bug-o23-later-time-paid-twice.md), a plain key cannot return with a time. So forgetting one raises no bound, and a flood of them does dated keys no harm.
A key from a fast clock is passed over when room is made, until its time has come. `DatedKeysTest` has both cases, and both failed before.

**Open.** If keys from a fast clock fill the whole table within their lead of at most a minute, or 65,536 rows of it in a row, one must be forgotten. On the smallest node that takes
500 such transfers a second. New dated keys then meet the filter for up to a minute, as plain ones do. Refusing the fast keys would not help, since a refusal has to be remembered too.
`datedKeysGoOnThoughAFastClockFillsTheWholeTable` is expected to fail.
