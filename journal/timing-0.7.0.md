# Timing 0.7.0 against 0.6.0

**The halved p99 was not shown.** Applying while syncing took a quarter to a third off it in two quiet pairs. The last comparison of whole builds fell on a noisy host, and 0.7.0 was the slower in it.

Each sitting had a fresh 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. Only runs of one sitting can be compared. The usual run is
`bench --fault none --warm-up 8 --seconds 10`: 300,000/s over 40,000 connections, with fsync on and every answer checked. Waits are p50 / p99 in ms, and "withheld" is core-seconds.

## Before the speed work (00147294)

| In this order | Withheld | A trade | An answer | Cores |
| --- | --- | --- | --- | --- |
| 0.6.0 | 66 | 27.8 / 96 | 28.0 / 113 | 15.8 |
| 00147294 | 37 | 10.4 / 31.3 | 11.8 / 37.2 | 15.9 |
| 0.6.0 | 1 | 8.2 / 15.4 | 8.8 / 21.7 | 15.4 |
| 00147294 | 1 | 7.7 / 14.4 | 8.2 / 17.3 | 15.6 |
| `bench-bare` | | 3.2 / 4.3 | | |
| Three leaders killed | 1 | 9.1 / 33.4 | 10.2 / 37.7; the worst 54, 61 and 125 | 17.0 |
| 200/s over 200 connections | 1 | 5.9 / 11.5 | 3.8 / 7.6 | 3.7, of which compilers 1.0 |
| 1 million/s, `steady`, 1,000 connections | 5 | 54 / 118 | 60 / 141 | 19.8 |
| On 20 cores, with the generator | 0 | 20.6 / 93 | 25.2 / 126 | 12.4 |

We had thought this build 0.45 ms slower than 0.6.0 at the median. Here it was 0.4 quicker, so that was noise.

## Applying while syncing

Trial builds with a switch. Each row gives a trade's wait, and then the seconds withheld.

| Load | Off | On |
| --- | --- | --- |
| The usual | 8.9 / 18.9; 5 | 6.6 / 14.2; 1 |
| Again | 8.5 / 16.7; 2 | 5.5 / 11.1; 0 |
| On 20 cores | 23.3 / 157; 0 | 20.3 / 71; 0 |
| 1 million/s | 74 / 615; 15 | 135 / 3,383; 3 |

At 1 million/s both fell behind, and it was worse with the change, in one run each. On 20 cores the p99 is about five times that on 32, where the aim was two.

## The last comparison (835bae91)

This build still had a third loop in each gateway, which was then taken out. The rows ran in order, left to right.

| 835bae91: a trade | An answer | Cores | Withheld | 0.6.0: a trade | An answer | Cores | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 78 / 752 | 96 / 767 | 15.6 | 169 | 20.7 / 45.7 | 21.1 / 52.9 | 15.5 | 63 |
| 10.3 / 30.4 | 11.3 / 36.3 | 16.3 | 37 | 8.6 / 18.9 | 9.7 / 33.2 | 15.8 | 14 |
| 23.3 / 73.5 | 23.1 / 93.4 | 16.2 | 65 | 8.0 / 16.2 | 8.8 / 20.1 | 15.6 | 3 |

Only the last run of 0.6.0 was quiet. More was withheld from 835bae91 in every pair. It ran first each time, but it may also provoke that, by more wake-ups or fresh memory. That was not tested.
In its third run, 95% of the slowest trades fell in one spell of 168 ms, in which order management's apply grew by 29 ms. Its followers wrote snapshots during that run, which is the first thing to look at.

## Near and over capacity

| One run each | Withheld | Seen |
| --- | --- | --- |
| 1 million/s: 0.6.0, then a build with shedding | 11, 13 | 267 / 1,595 and 91 / 1,713, on 19.2 and 19.1 cores |
| 900,000/s: the shrinking window, then 0.6.0's limits | 9, 1 | 69 / 238 and 22.8 / 61.5 |
| A surge of 3.6 million/s, twice | 22, 42 | The worst cancel took 9.1 and 9.0 s, and 76,000/s were served |
| 2.2 million/s, with cheaper refusals | 52 | 5.8 s, and 370,000/s |
| The same on 835bae91 | 181 | 5.9 s, and 63,000/s |

In each surge the generator was itself 4 to 6 s late at p99, either for lack of cores or because its sockets were full. No surge had a quiet host.

## What makes the slowest 1%

A mean over them mixes unrelated stalls, so `bench` now groups slow requests whose waits overlap into spells, and prints each one's time and the stage that grew most. We set those beside every JVM's
log of pauses, and the scheduler's counts for 33 threads every 5 ms. Three runs without faults were traced, and all were noisy: 133, 86 and 124 s withheld.

- One spell held 33, 68 and 70% of the slowest trades, and two held 48, 85 and 98%. The tail is a few events.
- In those largest spells the host withheld about 5 to 6 cores, and single threads went without a core for a quarter to a half of the time. Only 23 or 24 cores were busy.
- Collections did not cause them. Of 16 spells, none overlapped a replica's pause of over 1 ms among its two longest, and one a gateway's, of 6 ms.
- Whether the generator's 9 spinning cores matter is open. Its lanes were the threads that waited longest in most spells. The generator was not changed.

A quiet run was not traced.

## Wrong guesses

- **That 1 million/s had become slower.** We compared 54 / 118 on one machine with 74 / 615 on another. In turn, 0.6.0 fell behind too.
- **That a fresh machine is slow only because of untouched memory.** In most sittings the first 3 to 8 minutes were the worst. Touching 110 GB beforehand was followed by less withheld time in two sittings, but the waits still drifted down. With 33 GB, most sittings were noisy.
  The cause is unknown. A variant that runs later is favoured, so alternate, and run something unimportant first.

## Not measured

One group's top rate at a p99 of 25 ms; an independent client's wait; `steady` and `clustered` at 300,000/s; FIX, WebSocket and Kafka; and 15 minutes at 600,000/s.
