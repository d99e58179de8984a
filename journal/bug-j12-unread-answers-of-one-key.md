# J12: one read key could leave 256 MiB unread at a gateway or ledger

Listed by a model that read [X2's table](bug-x2-unread-pongs.md).

**Cause.** The bound of 1 MiB was for each link, and a key may have 256.

**Fix.** `Unread` sums the queues of all links and serials of one holder. The bound is 1 MiB for status answers, and 32 MiB at a ledger, as at a replica. A closed link's queue no longer counts, though it is kept for up to 2 s.

**Cost.** A sum over the holder's links for each answer. Orders do not pass there.

**Test.** `StatusDeskTest` left 8 MiB over eight links without the fix. `LedgerPortTest` is the same for a ledger. Neither was staged on real processes.
