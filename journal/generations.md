# Finding an unused generation

With the bus lost, a restore moves every ID to its generation's range, so a generation that is used twice gives one ID two
contents. 0.1.0 took the number after the one in the cluster's file, and `--write-plan` left the operator's file as it
was. Two restores from one backup then published ID 281474976710657 twice.

Raising the file mends that case only. Any file can be an old copy, and a first restore from a laptop looks exactly like a
second one from an old laptop. The options were weighed by reasoning, and only the last was built.

| Option | Against |
| --- | --- |
| A random generation | There are 256, and a higher one must outrank a lower at the bus |
| A range of IDs from the clock | It always finds one, but rests the second promise on a clock, and IDs no longer show their generation |
| A mark in the backup's folder | Backups are copied and made read-only, and the next restore may use another |
| A record beside the file, taken as proof | The manual has that folder copied to each host, so the record can be as old as the file |
| **Proof only from what every generation must have touched** | With every disk gone, the operator has to state a number |

Every generation that published has fenced the bus, and every one that ran has founded a majority of each group. So the
bus's fences are proof, and so are the folders of a majority of one group. Files, backups, ledgers and the record only
raise the lower bound. So does a bus that may have lost its tail, and with it the newest fence: Kafka, and a built-in bus whose
term shows a forced admission.

A stated number can be wrong, so hosts check it again. Each records the plan that it gave a generation to, and that its
nodes have started in it. The second mark also closed a hole that the manual had left to the operator: the same plan,
applied again to emptied folders, reused its IDs.

What is left: new hosts, no bus, no ledger and a wrong `--generation`. Nothing remains then that could object.

A backup took its generation from the file of the machine that ran the command, which may be old too. It now takes it from
the fences in the snapshots.

## A group that is added after a restore

A restore from a cluster file that lacked a group, and then `add-group`, started that group's streams at ID 1 a second time.
With the bus lost nothing can know of the earlier group, so refusing is not enough. A blank group in a later generation now
logs `StartGeneration` first, which moves its visible streams, its sequence and its report numbers to that generation's range.
If the bus survives and holds a stream that the file lacks, the restore refuses, since readers would settle its old messages.

- The starting position has the checksum 1, and `setup` or Kafka's publisher takes the bus there at once. Only the jump onto a new
  built-in bus has 0. It waits for `repair-bus`, which registers the lost consumers before anything is trimmed.
- A topic has no tail until it has a message. `verify` waited for one in vain, and `backup` and `restore` had the same assumption.
- The bus refused to skip in the new stream, because it checked the name against the file that it had started with.
- A ledger that outlives the restore has the earlier group's trades, which no opening names. They are told by their generation.
