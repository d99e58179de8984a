# JN-1: a restore on separate hosts named none of the trades of a bus outage

Seen in [the trial of fills without the bus](trial-tdepth.md), and staged on three hosts by a model that tested the operator's tools. Every disk was intact.

**Cause.** Unpublished trades were fetched from a leader, and none could be elected on one host.

**Fix.** [`FolderReader`](restore-inventory.md) takes them from any one folder: from its segment files up to the snapshot, and from a replay after it. If order management's folders are all lost, matching's results name the fills. If those are lost too, the list points to the ledgers' record of requests, which needs no bus.
The trades are saved as files. They do not enter the ledgers' record.

**Tests.** The first two of `RestoreInventoryTest`.
