# Bug: a forced admission could leave a gap in the record that nothing reported

Found by a model that read the code, before any release.

A deposed leader keeps entries that were never committed, while its successor writes others under the same IDs, and the ledgers record those. If the majority is then lost and the old leader
is admitted, its entries take effect. The record checked only that its IDs reached the start of the new life. They did, so `requests` passed off a record without those requests as whole.
Where the IDs fell short, the gap was taken to lie after the last recorded row, although the survivor's entries are older, so a query that ended earlier passed too.

| Option | Why not, or why |
| --- | --- |
| Compare the running checksum at the survivor's last ID | A sealed part has only its last one, and Parquet does not give the bytes back |
| Let each recorder judge, and note its verdict | Ledgers may hold different branches, and a reader takes each part from any of them |
| Call every forced admission a gap | The usual survivor merely lacks a tail, and the record is then whole |
| Cut a part at each election | All ledgers would seal just when a failover needs the processors |
| **Mark each leader's first entry in the stream** | Chosen. By Raft's log matching, two streams that reach one ID under one leader are equal. The new life's cut names the survivor's last leader, and any reader can compare |

`RequestRecordTest` has the fork with either side elected, and both, on the bare machines. It was not staged on a real cluster.

The survivor's branch [was recorded later](bug-j1-j2-survivors-branch.md).
