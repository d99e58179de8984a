# W1: on Kafka, a ledger was slow to start on a crowded host

Found by the audit, which a model wrote.

**How it showed.** On 8 busy cores, after every process was killed, a trade took 14.6, 12.3 and 20.0 s to a ledger in three audits of 0.3.0. Promise 3 allows 5.

**Cause.** The audit starts the ledgers last, and each start waited for all others' under one lock, about a second each on such a host. A ledger then needed
3.1 to 5.6 s of processor time for its first row. Up to 1.7 s of that went on touching its heap, 1.4 to 1.9 s on compilers, and much of the rest on classes that the archive lacked.

**Fix.** Each node's start has its own lock. The archive has Kafka's and SQLite's classes. A ledger does not touch its heap in advance, and compiles later.
With the archive, the heap and only the optimising compiler's limits changed, its start took 2.3 to 2.5 s.

With only that fault staged (`--groups 2 --rate 2000 --seed 5102`, on 8 cores of a busy machine), three restarts took 3.2, 3.2 and 4.9 s, against 9.9, 3.4 and 4.4 before.
That leaves little room. At a load average of 250 one took 9.4 s, of which 5.7 passed before any ledger had started.
One whole audit has run since, with the same seed on 8 cores of a machine at a load average of 180: 4.39 s after a crash of all, and 3.96 s after a power cut.

**Open.** A later audit at 3,000 requests a second, on 8 cores of a busy machine, had two recoveries of 5.67 and 6.13 s. Its other checks passed.
The one audit of f8c14fb on Kafka, at a load average over 200, failed in `setup`: the brokers gave no answer for 20 s. It was not run again.

A search for a wait that could be removed found none. One ledger of 0.6.0, started alone on 3 cores beside one broker, had its first row after 1.8 to 2.2 s, and had used 2.1 to 2.3 s of processor time (three runs).
No test shows the bug, since one that is expected to miss a time limit would pass on a quiet host.

Loading Kafka's classes side by side, as replicas do, was not tried: it saves no processor time, which is what is short.

**Cost.** The archive grows from 18 to about 40 MB.

**Tests.** `StartTest`, which checks the steps and not their time.

## The audits of 0.3.0

One run each, on 8-core virtual machines unless the row says otherwise.

| `audit/run` with | Breaches | Recovery: median, worst | Planted faults caught |
| --- | --- | --- | --- |
| `--groups 2 --seed 6201` | None | 0.37 s, 2.22 s | 58 of 58 |
| `--kafka ... --brokers ... --rate 2000 --seed 6202` | None | 0.39 s, 1.47 s | 58 of 58 |
| `--replicas 5 --tls --seed 6203` | Promise 9: a bystander waited 3.39 s | 0.18 s, 3.87 s | 56, and 2 not tried |
| `--cuts --seed 6204` | None | 0.20 s, 1.30 s | 58 of 58 |
| `--kafka ... --brokers ... --groups 2 --rate 2000 --seed 5102` | Promise 3: 19.95 s. Promise 9: a bystander waited 1.12 s | worst 19.95 s | 54 of 58 |
| The same on 32 cores | None | 0.21 s, 1.40 s | 58 of 58 |
| `--groups 2 --rate 2000 --seed 6101`, on 32 cores | None | 0.13 s, 2.11 s | 58 of 58 |
| `--replicas 5 --tls --seed 6203`, on 32 cores | None | 0.11 s, 0.64 s | 58 of 58 |

## The audits of 0.6.0

One run each, at `--rate 800`, on a busy machine.

| Code | `audit/run` with | Cores | Breaches | Planted faults caught |
| --- | --- | --- | --- | --- |
| 1e27e3ea | `--groups 2 --deadline-ms 300 --cuts` | 4, shared | Promise 3: 5.75 s after a crash of all, of which the new leader took 3.8 s to lead; 5.4 s after a cut | 62, and 4 not tried |
| f93d7401 | The same | 10 | None | 66 of 66 |
| f93d7401 | `--kafka ... --brokers ...`, with the manual's broker settings | 7 | None | 66 of 66 |
