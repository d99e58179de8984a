# Pauses of the JVM

## The problem

At 300,000 requests/s, order management's nodes stopped for 2 to 6 ms again and again, and other processes for up to 19 ms.
A trade passes five processes, so it can meet the pauses of them all. We looked with `-Xlog:gc*,safepoint` and
async-profiler's `alloc` event.

## What we found

Bytes are for each request, from `bench --rate 100000 --workload steady` on a busy machine. Most garbage belongs to a message
or a turn of a loop, so its bytes for each request fall as batches grow.

| Cause | Size | Cure |
| --- | --- | --- |
| Java 17 stops all threads to tidy its compilers' call sites | Up to once a second in every process. Usually 0.1 ms, but over 50 on a crowded host | `GuaranteedSafepointInterval=0` |
| Classes pass 21 MiB soon after trading begins, which starts a marking cycle | Three pauses, of up to 17 ms | `MetaspaceSize` |
| A segment was sealed into a new array, and scrubbed in another. Both are humongous, and started marking cycles | 50 bytes in order management | One buffer for each worker |
| A checksum outside the heap made two views and a CRC | 37 bytes on its followers | Copy through 8 KiB that the thread keeps |
| Writing a record boxed each number, and made an array for each field | 5 to 20 bytes | Read the fields as primitives |
| Splitting a group's name for each batch | 28 bytes on its leader | `indexOf`, which leaves 5 |
| Iterators at every turn | 5 bytes in a gateway, 10 on the bus's leader | Lists, by index |
| The benchmark moved its tape in the process that stamps trades | One pause of 20 to 44 ms in most runs | Collect before the clock starts, with a young space that outlasts the run |

The compiler leaves even plain iterators in place, probably because the nodes forbid it to drop branches that were never taken.

## The result

`bench --fault none --warm-up 14 --seconds 45` at 300,000/s over 40,000 connections, on 32 AMD EPYC cores, with and without
these changes in turn, two runs each. Pauses are the collector's in the measured seconds, and bytes come from its log. The
member that allocated most is taken for the leader.

| | Bytes a request, before | After | Pauses, before | After | Their sum in ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Order management's leader | 190 | 65 | 33, 34 | 6 | 97, 104 | 15, 23 |
| Its followers | 107 | 14 | 16 to 20 | 2 | 56 to 75 | 6 to 9 |
| Matching's leader | 35 | 19 | 6 | 2 | 21, 30 | 16 |
| The bus's leader | 58 | 32 | 8 | 3 | 22, 28 | 12, 13 |
| Each of four gateways | 8 | 4 | 6 | 4 | 18 to 26 | 13 to 33 |
| A ledger | 105 | 119 | 10 | 9 to 14 | 26 to 33 | 26 to 40 |
| The reader of trades | | | 1 | 0 | 41, 44 | 0 |
| A trade's p99, ms | | | | | 17.8, 22.8 | 18.6, 22.0 |
| Its p99.9 | | | | | 44, 46 | 28, 30 |

A replica's other safepoints fell from 17 to 29 a run to at most two. A third run of the old code is left out, because its
host withheld two cores and its p99 was 92 ms. **The p99 did not move**: pauses were under 1% of the time before, too.

## Collectors

One more run gave the members of each group different collectors, all with 32 MiB of young space (gateways keep 16).

| | A replica's usual pause, ms | A gateway's | Verdict |
| --- | --- | --- | --- |
| **G1, four threads** | 2.3 | 3.1 | Kept |
| G1, one thread | 2.3 | 4.4 | No better |
| Serial | 1.2 to 1.5 | 2.1 | It collects the old space in one pause. We did not time that, but a gateway can hold hundreds of MiB of FIX sessions |
| Shenandoah, in a light run elsewhere | 0.2 | 0.2 | **It corrupts the books on Java 17.0.15** |

With Shenandoah, a matching replica stopped in both of two runs, once as diverged and once with "order is not in its bucket".
[The fault is Java's](#shenandoah-on-java-17).

ZGC was not tried in a cluster. On Java 17 it maps its heap three times, from shared memory that by default gets no huge pages,
and a killed process closes its sockets only once its pages are freed.

### Shenandoah on Java 17

`bench-book --check --block 8` failed within seconds in six runs of six. We let the optimising compiler have one class at a
time, and then one method. Every failing choice contained `Queues.takeOut`, which reads an order's place, writes zero there, and
then follows a reference. That needs nothing of ours:

```java
int take(long address) {          // called in a loop, with 42 stored there each time
    int old = UNSAFE.getInt(address);
    UNSAFE.putInt(address, 0);
    return old + other.field;
}
```

| `java -Xbatch`, a million calls | Shenandoah | G1, Parallel, Serial, ZGC |
| --- | --- | --- |
| 17.0.15 | **Returns 0 from call 5,376** | 42 |
| 25.0.3 | 42 | 42 |

The compiled method stores the zero (`mov [rbx], r12d`), runs the barrier for `other`, and only then reads (`add eax, [rbx]`).
This is JDK-8358334, as [its fix](https://github.com/openjdk/jdk/pull/25729) describes it: the pass that expands Shenandoah's
barriers moves a raw load below one, past a store that it must precede. No other collector runs that pass. Direct buffers are read
in the same way, so gateways and ledgers are no safer. Every node, and anything else that makes state, now refuses Shenandoah
before Java 25.0.3 (`Collector`). `ShenandoahTest` runs the pattern above, and fails without that refusal.

We had suspected a freed block, or our own aliasing. Neither was involved.

## What failed

- **A young space of 32 MiB** cut a replica's first pause from 12 to 21 ms to under 10, but order management's leader then
  stopped 28 times, for 75 ms in all. The first pause comes once in a process's life, so 128 stays.
- **A full collection at the end of start-up** cut what the first pause copies from 8 MB to 3. It took 39 to 183 ms on a busy
  machine, while the node was already in its group.
- We expected the rings' pages to make pauses long. They are humongous, used again and never copied. We also expected an object
  for each order in the gateway, and there is none: its pause goes to scanning some 3,000 cards of old objects.

## After warming up

[The warm-up](warm-up.md) ends with a concurrent collection, so the first one of trading no longer copies what start-up made. Every
stop of the JVM in 30 s at 300,000 requests/s over 40,000 connections, in ms, in one run:

| | Collections |
| --- | --- |
| Order management's leader | 2.7, 1.8, 2.1 |
| Its followers | 2.7; 5.8 |
| Matching | None |
| The bus's leader | 2.4, 4.6 |
| Each of four gateways | Two, of 3 to 12 |
| Each ledger | Seven, of 2 to 10 |
| The generator | None |

No replica or gateway had any other safepoint. Java 17 had stopped them whenever its 10 KiB buffer for relinking calls was
full, so that now has 512. Since that run, names in messages are decoded without garbage, which was a tenth of a replica's. A link
also no longer makes a queue for each send, which was half of a gateway's. `OrderGarbageTest` keeps both machines free of garbage for each order.

## First touches

The first touch of a huge page took 7 to 11 ms in our virtual machines, unless the guest had just freed it. We traced page faults
with async-profiler's `page-faults` event.

| Cause | Cost | Cure |
| --- | --- | --- |
| An array of state moves to a large block, on the same entry in every replica | 7 times in order management's first 25 s and 8 in matching's | Blocks that are touched at the end of the warm-up. No such fault was left. In 4 s runs on 8 cores, waits showed no difference beyond the noise |
| A snapshot's long backlog was freed and mapped again | Once after each such snapshot | It shrinks in place |
| `allocateDirect` zeroes a log's 16 MiB in one call, and a collection must wait for it with all other threads stopped | 65 ms on a leader, once in two runs | Touch and free as much just before. Alone, the call then took 0.5 to 1.1 ms in 14 of 15 tries, against 8 to 54 in 11 of 15 |

Otherwise no thread that applies met a fresh huge page in 38 s at full load.

## What is left

- Messages and turns still make garbage: records, arrays, boxes, slices and lambdas, none over 6% of the whole. It stops order
  management's leader for about 2 ms every 10 s, which is too rare to reach the p99.
- A gateway's collection takes 3 to 12 ms, of which scanning some 4,000 cards of its connections is the largest part.
- A ledger's garbage is mostly from checking rows of `changes` that it reads back. It delays postings, but no trade or answer.

## A gateway's sends

By the kernel's counts for each socket, gateways made 0.94 to 1.01 sends for each that they got from traders, though an order
has about 1.4 reports. All that a turn has for one trader leaves together. A loop writes to a dozen traders, and to more only
until its next poll is due, 400 us after the last. `EventLoopTest` checks the first two.
