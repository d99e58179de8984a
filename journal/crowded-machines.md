# A dozen JVMs on two cores

## The problem

`status` must answer in 2 s. On two cores (`taskset`), during a load of 20,000 requests/s, its first answers took 13 to
18 s, and the load generator fell up to 11 s behind its tape.

All figures here come from a shared 32-core machine whose other work (load average 45 to 95) also ran on those two cores.
They are single runs and rank the options only roughly. Each run is `up`, a 25 s tape of 500 accounts, and five
`status --json` in a row from the tape's start.

## What was tried

| Nodes | Runs | `status`, s | Generator's lag, p99, s | Nodes' CPU, s |
| --- | --- | --- | --- | --- |
| Tiered compilation, equal priority | 4 | 1.0 to 16.7 | 3.1 to 10.9 | 81 to 105 |
| First compiler only, equal priority | 2 | 2.4 to 8.1 | 0.19, 0.61 | 59, 60 |
| Tiered, session niceness 10 | 2 | 2.2 to 7.4 | 0.03, 0.11 | 66, 77 |
| Tiered, niceness 8, quicker `status` | 2 | 2.8 to 5.4 | 0.13, 0.18 | 80, 105 |
| First compiler only, niceness 8, quicker `status` (chosen, 10404c0) | 2 | 1.2 to 6.0 | 0.29, 0.45 | 57, 63 |

My first guess was that twelve optimising compilers caused all of it. They do cost about a third of the CPU, but the lag
was mostly scheduling: `setsid` makes each node a session, Linux shares the processor between sessions first, and the
generator and `status` split one share in thirteen. Lowering the sessions' weight removed the lag with the compilers
still on. Both measures apply only with more than three nodes for each core.

"Quicker `status`" was measured apart, on all cores, as the mean of five runs:

| Flags beside `TieredStopAtLevel=1` | Wall, s | CPU, s |
| --- | --- | --- |
| None | 0.91 | 1.21 |
| Classes archived by the first `up` | 0.66 | 0.87 |
| Archive, interpreter only | 0.79 | 0.79 |
| Archive, later compilation, no Netty flight-recorder events (chosen) | 0.61 | 0.58 |

## What is not known

No run showed `status` always under 2 s on two saturated cores, and none had the cores to itself. What the first compiler
alone costs in top rate, once the optimising one would have finished, was not measured.
