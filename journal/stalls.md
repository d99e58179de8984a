# Saying what stalled

## The problem

A venue under load stood still for 3 s, and no log had a line about it. Metrics showed that it had happened, and not where. `trace` said where a request was, but nothing of how long it had taken.

## The logs

| Option | Why, or why not |
| --- | --- |
| Each thread logs its own long steps | It knows how long, but not where, and one that hangs never says anything |
| Flight Recorder, always on | Stacks of everything, but in a file that needs a tool, and at a cost on every thread |
| **Threads note when each step began, and one watching thread looks ten times a second** | It reads the stack while the step is still going on. Its own lateness shows a pause of the whole process |

A step costs a loop one comparison and one store, with a time that it had read anyway. The log's thread and the applying thread read the clock twice more for each job, about 50 ns beside a sync of 200,000.
The watch wakes ten times a second, where the quietest loop wakes forty. Reading a stack stops all threads for a moment on Java 17, so it is done once for each stall, and for background workers only after 0.9 s.

A wait need not stall any thread of the node that waits: a follower's disk or the network may be the cause. So a leader also logs an entry, and a gateway a batch, that took over half a second.
Of the entries that waited together only the first is logged.

Watching starts once the node is built, since loading a large snapshot is no stall and has its own line. We first took "has a duty cycle" for that, but a node has one before it loads.

We first watched every worker. A model that tested the API found a line for each healthy ledger every few seconds, since a ledger's and an API's workers rest within their jobs. Only a replica's are watched now, whose jobs are single steps on a disk.
So a ledger's slow database is not logged as a stall.

## Times in `trace`

Leaders already kept each entry's times for `bench`, under the last ID that it brought. But orders and results are trimmed after 5 s, and then a trace knows only its reports' IDs. So order management now files each entry under its last report too.
That is one more row of 24 bytes for each entry. Times in the reports themselves would have cost bytes for every request, and needed new rules.

- **A leader's memory had a hole.** After a spell as a follower, its next entry seemed to hold every ID since its last one. `bench` never asked for those. A new leader now forgets.
- **One entry is asked for by its ID.** Sending the whole ring, as `bench` asks, is 131,072 rows to encode on the leader's loop.
- **No clocks are compared between hosts.** The request, its receipt and its results all pass order management's leader, so its clock alone gives the steps in between.
