# The baseline

Later measurements are compared with commit **e7cf38a**, the first that has the README as well as a working demo, Nasdaq
replay and benchmark. Those three first passed on real processes at f440623, where the run below was made. The whole test
command was first run on a later commit. [Speed](speed.md) has three more runs, at e7cf38a.

One run of `./kestrel bench` on an otherwise idle 32-core AMD EPYC: 300,000 requests/s for 60 s over 40,000 connections,
with the matching, order-management and bus leaders each killed and restarted. `verify`, `check` and a second checker
that shares no code with Kestrel all passed, on 20,250,000 requests, 6,151,961 results and 3,023,849 trades.

| Wait from when due, ms | p50 | p99 | p99.9 | worst |
| --- | --- | --- | --- | --- |
| Answered | 345 | 591 | 777 | 36,350 |
| Result on the bus | 204 | 407 | 508 | 18,447 |
| Trade emitted | 244 | 486 | 636 | 14,675 |

The bus was silent for 123, 155 and 169 ms after the three kills. The generator's own lag was 1.1 ms at p99.
`load --in-order` on an hour of Nasdaq's Apple order flow gave the exchange's 4,031 fills exactly, in 20.2 s.

It was correct and slow:

- The four gateways had one loop each and were saturated, at 4.6 cores. With eight gateways, 16 sending threads and no
  faults, the p99 to a trade was 88 ms over 15 s, and the gateways were still busy throughout.
- Traders' connections failed 1,183 times although no gateway died. We suspect that they account for the worst waits,
  but did not confirm it.
- Five terms began for three kills.

## How the load is made

The generator runs in child processes even when one would do, because 40,000 sockets need several anyway and one way is
less code than two. They get their rows through a pipe and keep the record in memory, so that nothing but the cluster
writes to the disk during a run. We built no other design to compare.

Two guesses were wrong. We sized the two-core demo at 10,000 requests/s. Pinned to two cores of a busy machine, the
generator then ran a second late at the median; at 2,000/s it ran 7 ms late. And we first judged "waits are normal again"
by the two seconds before each fault, which held the previous fault when they were close; it now uses the time before
the first.
