# The time to apply an order

## The problem

A trade waits for order management's apply twice, and one thread's applying bounds a group near 1.5 million orders/s. At
300,000/s an entry has 100 to 600 orders, and the caches are cold between entries.

Figures are from a 4-core virtual machine (AMD EPYC at 3 GHz, Java 17), with 40,000 accounts and entries of 300 requests.
They are of one replica with no sockets, not of a cluster. The same code moves by a third from one minute to the next, so
two versions were loaded into one process and given the same entries by turns. A version against itself then differs by 2 to 4%.
Only figures of one run compare. `oms/bench` runs a single version.

## Roofline

C loops on that machine: a dependent load takes 12 ns within 1 MB and 135 to 190 beyond 8 MB, so the third cache is of
little use. An overlapped load takes 13 to 17 ns. The first touch of a huge page takes 0.1 ms, or 6.7 if the host has not backed it.

One profile of `burst`, cold, scaled to 730 ns a request. The lines are counted from the code.

| Stage | ns a request | Of which waiting for listed lines | Lines |
| --- | --- | --- | --- |
| Decoding commands, requests and results | 66 | | 0.3 |
| Looking ahead for requests | 136 | 69 | 4 |
| Rules for requests, and forwarding them | 213 | | 1 |
| Receipts and their reports | 66 | 12 | 1.4 |
| Looking ahead for results | 99 | 47 | 3 |
| Settling, with reports and trades | 109 | | 0.3 |
| Checksums, and the copy into buffers | 20 | | 1.4 |

A request brings 17 bytes of log, and gives 44 of output. Eleven lines cost 140 to 190 ns, and Java 17 cannot overlap
them with work. The hot methods run at 9 to 16 instructions a nanosecond, so the rest is some 4,000 instructions. We
estimate that code written for speed alone could do with 1,500. That is a floor near 300 ns cold, and we are at 2.4 times it.
Three million orders a second leave 333.

## Doing half of it during the commit

This has since given way to [doing all of it](early-apply.md).

Decoding and looking ahead change nothing, and the loop is idle while an entry is being synced. So it does both then
(6dc0b5e). The work is kept, and used only for the very same bytes while no table has moved, no account has been opened, no
instrument listed and no rules started. Its lines are fetched once more at the apply, since the thread may have lost its core.

| ns a request from commit to output, cold | `burst`, three runs | `steady` |
| --- | --- | --- |
| Before | 526, 677, 743 | 466 |
| **Foreseen** | 308, 398, 443 | 273 |
| Spent beforehand | 226, 298, 303 | 211 |
| Before, against foreseen with the caches emptied in between | 622 / 375, 876 / 589, 826 / 585 | 552 / 366 |

So the wait falls by two fifths, for 0 to 5% more work. Only fetching early, and doing it all again at the apply, would
have saved the misses alone and added a third. It was not built.

On a real loop and disk, in a group of one at 500,000/s (`PacedReplica` in 5b38ddb, with bursts and a switch added), in three runs:

| Microseconds from commit to applied | Entries one by one, median | 3,000 requests at once, p10 / median | 6,000 at once |
| --- | --- | --- | --- |
| Not foreseen | 161 to 187 | 970 to 1,010 / 1,510 to 1,600 | 1,820 to 1,900 / 2,540 to 2,760 |
| Foreseen | 99 to 121 | 770 to 860 / 1,340 to 1,530 | 1,590 to 1,810 / 2,320 to 2,660 |
| **And kept on the loop** | 99 to 118 | 450 to 510 / 1,300 to 1,430 | 550 to 740 / 2,550 to 2,640 |

After a slow commit the oldest orders make the tail, so they are no longer handed to the second thread with the rest.
That trial ended the stretch at the last foreseen entry. The code takes a stretch of the usual size, which is simpler.

## Smaller things

| Change | Gain | Kept |
| --- | --- | --- |
| Shorter varints, and a method for each common report (0a7558a) | 13 to 21 ns on receipts, 3 to 8% in all, warm | Yes |
| Money rules with plain branches in place of masks (b48f55c) | No loss that shows: 421 against 421 warm, 565 against 556 cold | Yes |
| Looking ahead for an amended order's funds, totals and changes | `quoting`: 1,282 to 1,122 warm, 1,108 to 890 foreseen. `burst` is unchanged | Yes |
| A stretch takes half of a long backlog | With 10 ms waiting, 91 to 95% of the time is applying, against 81 to 92% | Yes |
| The second thread polls for 0.5 ms after a stretch | 89 to 98%, for a core | No |
| Runs of 64, 256 or 512 messages in place of 128 | Within 2% | No |
| Rare paths moved out of the arrays' accessors, and fewer casts and calls | None | No |
| No bounds checks on state | 1 to 3% | No |
| Telling the compiler not to inline `OpenOrders.add`, whose caller uses up its budget | 2 to 6%; a node compiles in another order | No |
| Java's usual trap limits | 10 to 20% in separate processes, but a branch that is first taken would throw code away | No |
| Writing no reports at all, which bounds what writing them after the trades could gain | 43 to 57 ns, or 15 us an entry. Followers serve reports, so answers would wait instead | No |

The digest of every write came meanwhile, and costs 30 to 70 ns. So the whole work is what it was before this page: 528 to
633 ns warm, against 515 to 600.

## Slow applies

An entry's p99 is about twice its median. On memory that the host had not backed, 25 entries in 6 million requests took 1.5 to
10 ms, most of them in the first 400,000, while arrays were becoming large. With backed memory there was one. Nodes now
keep touched memory ready for those arrays. As a snapshot starts, a request costs 30 to 80% more.
Splitting an index and the checks' digests did not show.

## More than one thread

**Three million a second was not reached.** A group of one, whose loop spent 120 ns a request in place of sockets, carried 1.3
million `steady` requests a second at a p99 of 8 to 12 ms, and at most 1.5 to 1.9 million. Applying on the loop alone gave 1.3 to 1.6.

| Option | Result |
| --- | --- |
| Decoding and look-ups on a thread of their own (5b38ddb, reverted) | 313, 325 and 335 ns a request in three phases, against about 470 on one thread. In five others, 489 to 747, against 350 to 470. Probably the two cores shared a cache only in the first three, which a guest cannot arrange. It also reads tables while they change, which the simulator cannot reproduce |
| Encoding and buffers on a thread of their own | Not built. It could take 15% at most, before the same cost of crossing cores |
| Partitions by account, fanning out inside a stretch | Not built. Three whole machines side by side each took 350 to 550 ns, as one alone does, so memory is no limit, and three partitions could pass 3 million |

Partitions seemed the only option with room. They were [built later, and gained too little](partitions.md).

One account is paced to 14,000 requests a second after 4.2 million. At 3 million a second over 1,000 accounts, the busiest sends
70,000 a second and is slowed after 73 s. With 90% on one instrument it sends 115,000, and is slowed after 41 s. Such a run needs
`report_retention_bytes` of 2 GiB. `clustered` at 1.6 million lasts 89 s or more.

## Wrong guesses

- The first version of foreseeing made everything a fifth slower, and we blamed the longer list of lines. In fact 40,000 logins
  had run the lookahead with no requests. The compiler took its loops for dead, left every read in them as a call, and with
  trap limits of zero never looked again. Empty runs now skip it, and the loop that fetches has no part that small inputs miss.
- We expected trimming instructions to give a third. No method outside the fetches has more than an eighth of the time.
- The page pool seemed to take 7% in some profiles. The samples were those of a whole compiled method, filed under one of its lines.
