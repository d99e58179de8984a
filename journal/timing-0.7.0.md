# Timing 0.7.0 against 0.6.0

**Neither the halved p99 nor twice the rate was reached.** On a quiet host, a trade's median and p99 are about a fifth lower than 0.6.0's. The top rate at a p99 of 25 ms is about the same, near 700,000/s.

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

## A comparison on a noisy host (835bae91)

This build still had a third loop in each gateway, which was then taken out. The rows ran in order, left to right.

| 835bae91: a trade | An answer | Cores | Withheld | 0.6.0: a trade | An answer | Cores | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 78 / 752 | 96 / 767 | 15.6 | 169 | 20.7 / 45.7 | 21.1 / 52.9 | 15.5 | 63 |
| 10.3 / 30.4 | 11.3 / 36.3 | 16.3 | 37 | 8.6 / 18.9 | 9.7 / 33.2 | 15.8 | 14 |
| 23.3 / 73.5 | 23.1 / 93.4 | 16.2 | 65 | 8.0 / 16.2 | 8.8 / 20.1 | 15.6 | 3 |

Only the last run of 0.6.0 was quiet. More was withheld from 835bae91 in every pair. It ran first each time, but it may also provoke that, by more wake-ups or fresh memory. That was not tested.
In its third run, 95% of the slowest trades fell in one spell of 168 ms, in which order management's apply grew by 29 ms. Its followers wrote snapshots during that run, which is the first thing to look at.

## Two more (3c61d9b2 and 286bdc07)

3c61d9b2 does not apply while syncing, and 286bdc07 does. Each cell is a trade's wait, and then the seconds withheld. The first pair of each sitting was a warm-up. 0.6.0 ran first in each pair.

| 0.6.0 | 3c61d9b2 | 0.6.0, in another sitting | 286bdc07 |
| --- | --- | --- | --- |
| 10.9 / 45; 38 | 9.9 / 24.3; 28 | 8.7 / 18.8; 11 | 6.5 / 18.4; 6 |
| 9.6 / 21.8; 46 | 9.9 / 20.0; 5 | 29.6 / 59.6; 125 | 16.3 / 51.5; 59 |
| 8.2 / 16.6; 6 | 9.7 / 31.3; 42 | 21.6 / 49.8; 82 | 16.1 / 36.5; 70 |
| 8.3 / 17.1; 6 | 8.4 / 23.6; 36 | 556 / 3,185; 332 | 37 / 248; 717 |
| 683 / 1,579; 264 | 1,082 / 14,598; 596 | 1,375 / 5,632; 569 | 325 / 5,587; 388 |

No pair was quiet on both sides, so they show nothing.

## A quiet comparison (c8f484ea)

| In this order | Withheld | A trade | An answer | Cores |
| --- | --- | --- | --- | --- |
| c8f484ea | 3 | 6.5 / 13.2 | 7.9 / 16.7 | 16.0 |
| 0.6.0 | 2 | 7.9 / 15.5 | 8.5 / 17.6 | 15.7 |
| 0.6.0 | 0 | 7.5 / 14.6 | 7.7 / 15.7 | 15.4 |
| c8f484ea | 0 | 5.8 / 10.9 | 6.6 / 14.6 | 15.5 |
| c8f484ea | 1 | 6.0 / 12.3 | 7.0 / 14.7 | 15.6 |
| 0.6.0 | 6 | 10.1 / 24.3 | 11.0 / 26.4 | 16.0 |

In the quietest pair, the four stages of applying fell from 2.1 ms to 0.4 at the median, and the four commits rose from 3.3 to 3.4. What is left of 5.8 ms is the commits, 1.2 on the way in through a gateway, and 1.2 for all else.
So half of 0.6.0's p99, 7.3 ms, would be only 1.5 ms above today's median. A quiet run's tail is many small spells: the largest held 12 to 24% of it, and order management's commit grew most often.
An answer gained less, since it spends 2 ms on the way back through a gateway, and 5 to 7 ms among the slowest.

## With leaders killed

| Build | Seconds | Withheld | A trade | An answer | The generator's lag, p99 |
| --- | --- | --- | --- | --- | --- |
| c8f484ea | 20 | about 10 | 8.7 / 37.2 | 10.9 / 59.6 | 22 |
| In another sitting: fewer cores for a restarted node's compilers | 40 | 212 | 33.5 / 279 | 41 / 326 | 918 |
| Its parent | 40 | 83 | 14.0 / 111 | 18.6 / 164 | 333 |
| Its parent | 40 | 28 | 10.9 / 39.5 | 13.5 / 58.2 | 39 |
| Fewer cores again | 40 | 10 | 7.3 / 21.2 | 8.9 / 28.7 | 6.5 |

In the first run, 96% of the slowest trades fell in two spells in which the generator sent 55 to 59 ms late, while nodes restarted. So on one machine this figure measures the contest for cores after a restart, more than the failover.
The other four ran while the host grew quieter, which favours the last.

## The top rate

These are `steady` over 1,000 connections. Each cell is a trade's wait, and then the seconds withheld.

| 10 s at | 0.6.0 | c8f484ea |
| --- | --- | --- |
| 500,000/s | 9.6 / 18.9; 3 | 6.9 / 14.9; 2 |
| 700,000/s | 12.6 / 23.5; 2 | 11.7 / 46.8; 10 |
| 900,000/s | 50 / 203; 32 | 52 / 266; 7 |

A trial generator then raised the rate by 100,000/s every 2 s. The rows that name a change are trial builds.

| Nodes | Withheld | 700,000 | 800,000 | 900,000 | 1 million | 1.1 million | 1.2 million |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As c8f484ea | 3 | 10 / 18 | 13 / 44 | 23 / 39 | 47 / 97 | 85 / 1,005 | 149 / 1,231 |
| Not applying while syncing | 22 | 20 / 46 | 26 / 55 | 58 / 170 | 57 / 154 | 97 / 1,420 | 185 / 1,756 |
| Wider limits on unapplied work | 75 | 32 / 96 | 183 / 337 | 351 / 7,594 | 616 / 6,799 | 941 / 5,427 | 1,323 / 3,662 |
| Next sitting: a queue of stretches | 12 | 10 / 25 | 16 / 63 | 17 / 34 | 67 / 2,173 | 126 / 4,133 | 136 / 2,320 |
| 0.6.0 | 0 | 12 / 26 | 14 / 30 | 17 / 35 | 21 / 44 | 45 / 102 | 81 / 136 |
| The queue, applying late when busy | 14 | 16 / 29 | 26 / 160 | 44 / 188 | 107 / 4,395 | 227 / 3,748 | 109 / 2,275 |
| Next sitting: the queue | 153 | | 166 / 18,186 | 855 / 16,589 | 1,356 / 14,688 | 1,737 / 12,763 | 2,376 / 10,871 |
| The queue, applying late when busy | 3 | | 15 / 31 | 16 / 37 | 27 / 130 | 61 / 4,542 | 82 / 5,906 |
| Next sitting: the queue | 7 | 10 / 44 | 12 / 27 | 15 / 54 | 55 / 2,195 | 222 / 3,783 | 180 / 2,394 |
| 0.6.0 | 5 | 14 / 31 | 16 / 30 | 38 / 97 | 46 / 76 | 183 / 350 | 234 / 715 |
| The queue, with other limits on rests and unapplied work | 8 | 9 / 20 | 15 / 32 | 25 / 67 | 46 / 114 | 54 / 133 | 96 / 527 |

Up to 900,000/s the builds are alike. Beyond it, all but the last had a p99 of seconds where 0.6.0's was a few tenths, though their medians were close: some traders waited far longer than the rest.
A fixed rate for 10 s is harder than a step of 2 s, as the rows for 900,000/s show.

## Near and over capacity

| One run each | Withheld | Seen |
| --- | --- | --- |
| 1 million/s: 0.6.0, then a build with shedding | 11, 13 | 267 / 1,595 and 91 / 1,713, on 19.2 and 19.1 cores |
| 900,000/s: the shrinking window, then 0.6.0's limits | 9, 1 | 69 / 238 and 22.8 / 61.5 |
| A surge of 3.6 million/s, twice | 22, 42 | The worst cancel took 9.1 and 9.0 s, and 76,000/s were served |
| 2.2 million/s, with cheaper refusals | 52 | 5.8 s, and 370,000/s |
| The same on 835bae91 | 181 | 5.9 s, and 63,000/s |
| 2.5 million/s, after shedding stopped waiting for a trader's turn (trial builds) | 35, 1 | 2.1 and 2.0 s, and 476,000 and 616,000/s |
| 3 million/s, likewise | 25 | 2.4 s, and 234,000/s |

In each surge the generator was itself 4 to 6 s late at p99, either for lack of cores or because its sockets were full. Only one surge had a quiet host.

## What makes the slowest 1%

A mean over them mixes unrelated stalls, so `bench` now groups slow requests whose waits overlap into spells, and prints each one's time and the stage that grew most. We set those beside every JVM's
log of pauses, and the scheduler's counts for 33 threads every 5 ms. Three runs without faults were traced, and all were noisy: 133, 86 and 124 s withheld.

- One spell held 33, 68 and 70% of the slowest trades, and two held 48, 85 and 98%. The tail is a few events.
- In those largest spells the host withheld about 5 to 6 cores, and single threads went without a core for a quarter to a half of the time. Only 23 or 24 cores were busy.
- Collections did not cause them. Of 16 spells, none overlapped a replica's pause of over 1 ms among its two longest, and one a gateway's, of 6 ms.
- Whether the generator's 9 spinning cores matter is open. Its lanes were the threads that waited longest in most spells. The generator was not changed.

## Wrong guesses

- **That 1 million/s had become slower.** We compared 54 / 118 on one machine with 74 / 615 on another. In turn, 0.6.0 fell behind too.
- **That a fresh machine is slow only because of untouched memory.** In most sittings the first 3 to 8 minutes were the worst. Touching 110 GB beforehand was followed by less withheld time in two sittings, but the waits still drifted down. With 33 GB, most sittings were noisy.
  The cause is unknown. Of five later sittings, two were very noisy for their first 8 minutes, and two only in the middle. A variant that runs later is often favoured, so alternate, and run something unimportant first.

## Not measured

Each gain by itself, three times in turn: the machine did about 40 runs an hour, and half of them were too noisy to use. Also not yet: an independent client's wait; `steady` and `clustered` at 300,000/s; FIX, WebSocket and Kafka; and 15 minutes at 600,000/s.
