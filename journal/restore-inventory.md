# A restore reads every place, or refuses

## The problem

Each part of a restore picked its own witnesses, and took silence for "nothing happened". Order management was heard only if a majority of it could elect a leader on the planning machine, which never holds with one replica to a host.
An unread ledger counted as one at ID 0. The bus's tail stood in for its sender's. Models that tested the operator's tools turned these into a revived key ([vault-1](bug-vault-1-key-revoked-in-a-bus-outage.md),
[vault-2](bug-vault-2-ledgers-on-other-hosts.md)), unnamed trades ([JN-1](bug-jn-1-unpublished-trades-on-separate-hosts.md)) and a day that printed without its entries ([vault-3](bug-vault-3-the-bus-proved-an-end.md)).

## The decision

| Class | Owns |
| --- | --- |
| `FolderReader` | One stopped folder's `Evidence`: it loads the snapshot, replays the whole log, and keeps the messages since the backup. It needs no election |
| `Inventory`, `LostPlaces` | That every folder and ledger is read or named lost |
| `Verdict` | What follows from the folders. Bans and IDs are the union of all. An end is proved only by the group's own logs, by the rule of an election |
| `UnreadPlaces` | A host's check of what the plan did without, in case it has turned up |

| Option | Why not |
| --- | --- |
| Start order management on all hosts, and ask its leader | It needs a majority, and the usual reason for a restore is that there is none |
| Read each folder only at `--plan`, and refuse if it has news | The operator would go round once for each host, and no plan could prove an end |
| Replay through `Rehearsal`, as first designed | It needs a `Platform` and buffers, and sees nothing from before the snapshot. `Understudy` needs neither, and the segment files can be read by themselves |
| CSV in the evidence, as first designed | Only the planner knows where the bus ends, and which folder goes furthest. So the evidence has blocks, and the planner writes one file a stream |
| Demand `--lost` for an empty or damaged folder | Such a folder has been read, and counts as one that has lost data. The command reports it, since it may be a disk that is not mounted |
| Fail on an entry that cannot be applied | It may be the reason for the restore. The first version failed there, and no flag helped. The replay now stops, keeps what it has, and proves no end |
| Stop at a damaged entry | A model that tested this found that it hid the revocations behind it. Those need no state, so `Salvage` takes them from every sound entry. A claim does need the state, and stays hidden |
| Count a member that is named lost like an empty one | Hiding the only current folder would then give a proof to two old ones |
| Take the latest date of all folders | One that is behind may have a false date that `set-time` has corrected. Each group's latest log gives its date |
| Let other hosts' evidence prove a generation | It may be from before a later restore. It only rules numbers out |

`LastWord` still starts a local majority, so that it publishes what is left and the ledgers get it. It concludes nothing.

## What it costs

- One more step on each host, and on one machine a replay of each folder of order management and matching, one after the other.
- A silent ledger now stops a restore until it is started or named. It used to add a line to the list.
- Without proof of order management's end, no range is `empty`, so fewer days print after such a restore.
- A plan has format 3, which 0.7.0 refuses.
- A second plan on the same machine proves no end, since the first has raised the file's generation.

## What is left

Old copies of a majority of order management, after a reboot, still pass for whole if matching, the bus and every ledger are no newer. So do their logs if they are cut short or missing, which a start cannot tell from an old copy either.

The running bus's own list of revoked keys is not read, only its streams. That matters if order management and matching are both lost, and `changes-1` was stuck while the bus had a leader.

**Tests.** `VerdictTest` reads every subset of drawn logs. `RestoreInventoryTest` and `ContainersTest` use real processes.
