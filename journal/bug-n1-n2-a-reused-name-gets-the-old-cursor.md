# N1 and N2: a reused name got its former holder's cursor

Found by a model that read the cause of [R33](bug-r33-consumer-vanishes-after-a-lost-tail.md), and shown on the bus's state machine. In both, `risk` had committed ID 8 and was retired. Its next holder, who had read nothing, then stood at 8.

| | Cause | Fix |
| --- | --- | --- |
| N1 | A commit named no registration, so a late one from the former holder counted | A commit carries its registration's number, and any other number is refused |
| N2 | The copy listed 32 retirements. After a lost tail with more, only the two cursors were compared | The [newer list wins whole](consumer-names.md). Until rules 5, the later registration stands whether or not the retirement is listed |

**Limits.** Names from before the upgrade have number 0, which is what a client of 0.4.0 sends. So two holders who both opened a name before the upgrade are not told apart.
Ledgers and order management commit without a number: they commit only what is stored for good, and ledgers move each other's cursors on purpose.

**Tests.** In `ConsumerListTest`, `aFormerHoldersCommitIsRefused` and `aNewHolderInheritsNoCursor...`. They were seen to fail with the comparison of numbers taken out.
