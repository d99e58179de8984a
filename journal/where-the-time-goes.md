# Where the time goes

The main job at full size, before any speed work on 0.7.0: `./kestrel bench --fault none --warm-up 10 --seconds 20` on 0.6.0 (ed4e304c). That is 300,000 orders/s over
40,000 connections, with fsync on and 8,250,000 requests checked in each run. One 32-core AMD EPYC virtual machine ran every node and the load, and nothing else, so "machines" are
processes here and the network is loopback. Times are in ms.

## The wait, beside its limit

The limit is `./kestrel bench-bare`, run after each load: the same four commits in a row, on the same disk and with the same hops, and nothing else to do.

| Seconds that the host withheld | 8 | 13 | 85 |
| --- | --- | --- | --- |
| A trade: p50, p99, p99.9, worst | 9.8, 20.5, 29, 55 | 9.2, 20.5, 29, 49 | 21.6, 51.9, 77, 104 |
| The limit: p50, p99 | 3.4, 4.5 | 3.5, 4.6 | 3.6, 4.9 |
| Times the limit: p50, p99 | 2.9, 4.5 | 2.6, 4.4 | 5.9, 10.6 |
| A trader's answer: p50, p99 | 10.8, 25.6 | 10.3, 25.9 | 22.6, 66.2 |

Only the first run was quiet, and the third says little. A cell below is the mean of the middle tenth of trades / of the slowest 1%.

| Phase | What it does meanwhile | 8 s | 13 s | 85 s | Least at the median |
| --- | --- | --- | --- | --- | --- |
| The generator is late | Waits for a core | 0.15 / 4.94 | 0.16 / 3.12 | 0.63 / 23.2 | 0.05 |
| Through a gateway into an entry | Mostly waits for the next batch | 1.59 / 1.67 | 1.51 / 2.96 | 2.33 / -3.14 | 0.3 |
| Four commits | On disk, and sending to a follower | 4.18 / 8.61 | 3.88 / 8.95 | 9.66 / 16.1 | 3.4, with the hops |
| Four applies | Computes, and waits for a follower's digest | 3.04 / 7.37 | 2.80 / 6.63 | 7.10 / 22.6 | 0.3, if overlapped with the commits |
| Five hops | Sending | 0.88 / 1.48 | 0.81 / 1.95 | 1.82 / 4.52 | |
| **A trade** | | **9.84 / 24.1** | **9.16 / 23.6** | **21.5 / 63.2** | **About 4** |
| An answer's way back through a gateway | Waits its turn to be sent | 2.56 / 7.29 | 2.55 / 10.7 | 4.53 / 8.48 | |

The negative cell is a fault of the measure, whose cause was not looked for. Read those first two rows together.

## What the processes do

Cores in the quiet run, from the kernel's scheduler statistics. Leaders poll, so their busy time overstates their work.

| Threads | Running | Of that, in the kernel | Waiting for a core |
| --- | --- | --- | --- |
| 8 loops of gateways | 6.69 | 5.30 | 0.37 |
| Order management: the leader's loop; two followers' | 0.98; 1.23 | 0.41; 0.24 | 0.00; 0.16 |
| Matching: likewise | 0.80; 0.57 | 0.36; 0.06 | 0.01; 0.16 |
| The bus: likewise | 0.80; 0.23 | 0.50; 0.09 | 0.01; 0.17 |
| Followers' log threads | 0.92 | 0.54 | 0.55 |
| Ledgers: sealing requests; posting trades | 0.69; 0.49 | 0.02; 0.05 | 0.04; 0.25 |
| The cluster, with its lesser threads | 15.9 | | |
| The generator, which spins | 9.1 | 7.2 | 0.09 |

## Why the last were last

No fault was dealt, and no one phase owns the tail. In the slowest 1% every commit and every large apply takes two to three times its usual time, and the generator, which
shares only the machine with them, is late too. The whole path slows with the seconds withheld. So the likeliest cause is a pause of the machine, after which a longer entry goes through four
stages in a row. That is inferred from these sums, and no single slow trade was traced. The followers' log threads, which every commit waits for, are without a core for 60% as long as they run.

## What follows

The typical trade mostly waits for other steps, so the order of the steps must change: 3 ms of applies can overlap the commits, and over 1 ms of the way in is a timer. The tail needs
less work on the machine, of which gateways' system calls are a third. [The roofline](wait-roofline.md) has the least for each thread.

## With applying while syncing

These are `bench --fault none --warm-up 8 --seconds 10`, on a 32-core virtual machine that ran nothing else. [All the runs](timing-0.7.0.md) include worse ones. The first two columns are the last
pair of one sitting, on a trial build with a switch, and the second is the best run that we saw. The third is from a later machine, and is a build with most of the release's other changes and a third loop in each gateway.

| The middle tenth / the slowest 1% | Switched off | Switched on | A later build | Least at the median |
| --- | --- | --- | --- | --- |
| Seconds withheld | 2 | 0 | 3 | |
| The generator is late | 0.14 / 0.4 | 0.13 / 0.4 | 0.20 / 2.4 | 0.05 |
| Through a gateway into an entry | 1.42 / 2.7 | 1.12 / 3.4 | 1.34 / 3.0 | 0.3 |
| Four commits | 3.61 / 6.6 | 3.13 / 6.2 | 3.97 / 7.9 | 3.2, with the hops |
| Four applies | 2.38 / 6.4 | 0.42 / 1.4 | 0.66 / 1.7 | 0.3 |
| Five hops | 0.91 / 2.5 | 0.69 / 1.7 | 0.78 / 1.8 | |
| **A trade's p50 / p99** | **8.5 / 16.7** | **5.5 / 11.1** | **7.0 / 14.4** | **3.2 / 4.3** |
| The cluster's cores | 15.8 | 15.4 | 16.9 | |

[Later traces](slowest-trades.md) split the commits further. The applies are nearly gone from the wait. The commits and the way in now hold three quarters of it. Followers' log threads still wait for a core for 55 to 80% as long as they run,
and gateways' loops use over 6 cores, four fifths of that in the kernel.

The negative cell in the first table came from the generator, which knows only when it had written everything. `bench` now ends that stage no later than the request's arrival.
