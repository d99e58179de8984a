# JN-10: could a command overrun the undo log?

A lead from a model that [tried the queue of stretches](trial-queued-stretches.md). **No such command was found, and nothing was changed.**

An overrun takes over 4,096 writes beyond what the last edit allowed for. Every `set` is an edit, so only a loop of `putLong` or `putInt` on a held address could do it.

| Looked at | Found |
| --- | --- |
| Every loop in the two machines and `state` whose body has such a write and no edit | Each fills a record or a run that it has just edited |
| A build that counted the writes beyond the last edit's allowance, through all tests of `exchange/oms` and `exchange/matching` | At most 263 in order management, and 1 in matching |
| The loop behind those 263, `SentRequests.advanceTo` | It writes twice for an entry, and edits at the end of each chunk of 341. So it cannot pass 682 |

A loop that writes through another method, and that no test runs for long, would have escaped both searches. It would [stop the process](bug-review-d7-broken-state-blamed-on-a-caller.md), and give no wrong answer.
