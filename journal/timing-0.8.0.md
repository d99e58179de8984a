# What the fixes after 0.7.0 cost the main job

0.7.0 (8bb44029) and 0ef51054 ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else, with fsync on and every answer checked.
A first pair warmed the machine up, with 11 to 137 core-seconds withheld by its host, and is left out. Times are in ms, and a cell lists each run.

| `./kestrel bench` with | | 0.7.0 | 0ef51054 |
| --- | --- | --- | --- |
| `--fault none --warm-up 8 --seconds 10` | Core-seconds withheld | 13, 1, 1 | 1, 1, 0 |
| | A trade's p50 | 7.6, 5.2, 5.8 | 6.4, 5.9, 5.8 |
| | A trade's p99 | 15.8, 9.9, 11.8 | 12.8, 12.7, 11.4 |
| | Busy cores | 16.2, 15.3, 15.9 | 16.6, 16.4, 16.5 |
| `--warm-up 8 --seconds 20`, which kills three leaders | Core-seconds withheld | 2, 0, 0 | 2, 4, 1 |
| | A trade's p50 | 7.6, 6.1, 6.5 | 8.1, 9.4, 7.6 |
| | **A trade's p99** | **28.1, 22.3, 23.1** | **34.0, 53.6, 25.8** |
| | The slowest answer | 217, 121, 97 | 240, 293, 113 |
| | Busy cores | 17.3, 16.8, 17.0 | 18.5, 18.5, 18.2 |

With no fault the wait is level. With kills it is worse in each pair, and the cluster takes 1.4 more cores.

No profile was taken, and no fix was timed by itself. The first suspect is [the check of each sealed part](bug-jn-9-flipped-bit-sealed-into-the-record.md), which by itself doubled the processor time of sealing (4.5 s against 2.3 for 2.2 million requests, one run each), on cores that a restarting member needs.
The second is [smaller rings](bug-brink-1-pages-filled-the-heap.md).
