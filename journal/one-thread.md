# Less work on order management's one thread

[Partitions lost](partitions.md), and the applying thread is [the first to be full](peak-roofline.md). So this page takes work off it. Output and digests stay the same.

## Method

A log of 2 million `steady` requests, in entries of 900, was recorded once and applied again and again to fresh machines. It has 1,000 or 40,000 accounts.
The virtual machine has no instruction counters, and two processes with the same code differ by 4% or more, which is more than most of these changes gain.
So each change is judged by its methods' share of a profile, against work that it does not touch: decoding, receipts and settling, which are a good third of the whole.

## What was kept

Cells are samples for each 100 of that untouched work, before and after, from one profile each on a crowded machine. All of applying is 270 to 300, so three are about 1%.

| Change | Methods | 1,000 accounts | 40,000 |
| --- | --- | --- | --- |
| **New orders' records are fetched together.** The free list runs through the records, so no lookahead could follow it. `FreedRecords` keeps a copy of its start | Allocating, and the new fetch | 16.4, 9.8 | 21.2, 10.7 |
| **The holding for an order's proceeds is found once.** The lookahead had found it, and the rules searched again | `Holdings.find` | 9.0, 4.6 | 26.0, 16.5 |
| **An order's two assets are read once**, with no jump on its side | `RequestLookahead.sort`, here also without its listing of slots | 8.6, 5.9 | 7.2, 5.4 |
| **The rules' version is a plain field** | `hasRules2` and the like | 2.8, 0.5 | 3.5, 1.1 |

## The compiler's flags

Each entry's quickest time in eight rounds, summed. One process each, with 1,000 accounts.

| Flags | ns a request |
| --- | --- |
| A node's trap limits | 292 |
| And `-XX:-ClipInlining`, since `RequestDesk.onRequest` uses up its budget and then calls even `Fields.getLong` | 300 |
| And `-XX:-OmitStackTraceInFastThrow`, which makes failed checks smaller | 289 |
| Java's usual trap limits, which [cost pauses](warm-up.md#traps) | 263 |
