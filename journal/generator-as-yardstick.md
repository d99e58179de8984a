# Making the generator a yardstick

## The problem

A trade's wait can be measured only by the project's own generator, which hid part of its own share and changed with each release.

- Its `lag` ended when a request was handed to its session, before the write.
- Connections that each sent over 3,000 requests/s were polled only every 1 ms. Over 200 connections its answers took about 1.4 ms longer than those
  of a client in C, on a somewhat different workload.
- Its threads suited a tape's mean rate, so a peak after a quiet minute got one.
- The last step, to the reader of trades, took 2.4 to 4.1 ms for the slowest 1% with free syncs. A block crossed two threads before it was timed, and both touched fresh memory.

## What was chosen

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When was a request written? | When its loop next has nothing left to write, which is an upper bound | A time for each `send` needs a hook in every link. Lanes that do not share writes would know, but [sharing shortens the tail](gateway-writes.md#the-tail) |
| How often to poll | Every 0.1 ms. A lane that is full takes longer turns, and so batches by itself | |
| How many threads | By the busiest 10 ms. That is nine for the main job, as before, and four instead of two for 200 connections | |
| The recorder | A loop for each stream takes the time as it reads, with a short slice from the scheduler, in a heap that is touched beforehand. Kafka keeps its reader's thread | A ring to a second thread, which is more code |
| An older cluster | Its own command runs `create`, `format`, `up`, `start` and `verify` | Its jar alone would get this release's flags, file and questions |
| The bare commits | Threads of one process, with a socket for each step, so that bytes need only be counted | Nine processes and framed messages, as its forerunner had |

## Figures

Six runs at 300,000/s over 40,000 connections, which [the roofline](wait-roofline.md) has in full. The lag's p99, now with the write, was 0.38 to 0.87 ms in five,
and 20 ms in the run where the host withheld 66 s. The last step to the reader took 0.2 ms at the median and 0.3 to 0.6 for the slowest 1%, and 1.7 in that run.

`bench-bare` gave 3.3 / 4.3, 3.1 / 4.2 and 3.4 / 4.4 ms (p50 / p99), in turn with its forerunner's 3.5 / 5.6, 3.0 / 4.2 and 3.1 / 4.4. Each run was of 3 s.

The old generator was not timed in turn with the new, so what each change gains by itself is not known. Nor were free syncs or 200 connections timed again.

## It still takes nine cores

In a profile on a crowded machine, 44% of the lanes' samples were in `send`, 13% in `recv` and `epoll_wait`, and 24% in spinning. So about two cores could be had by sleeping.
[That was tried before](gateway-writes.md#the-tail), and moved the generator's own lateness into the p99. It was not tried again.
